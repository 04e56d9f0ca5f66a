# Following the reference through flips, slip and changes of the box

## The problem

Strain and vacancies need three facts that a snapshot lacks, and 0.9.1 guessed each. Model testers broke all three guesses.

| Fact | The guess | What it gave |
|---|---|---|
| Has the box flipped? | The least change of the tilt, unless 128 atoms clearly said otherwise | 152 vacancies for 184, in a tall box with `flip no` |
| Which image is a neighbour's? | The nearest to where the box would carry it | A mean strain below the true 0.424, once neighbours had slid half a side |
| Did the atoms go with the box? | Yes, if the rehearsed line had the word `remap` | 212 vacancies in a perfect crystal |

## Flips

| Option | Outcome |
|---|---|
| Read the box after each timestep | Needs a hook in every timestep, and still takes a jump of half a side for a flip. Not built. |
| Infer them from the image flags | Only atoms that have crossed a face show them. Not built. |
| Hook `Domain::image_flip` | `fix deform`, `fix nh` and its relatives, and `fix press/langevin` all call it with the three integers. It costs one Python call for each flip. **Chosen.** |

The product of the flips lies in the script's cursor, so it is saved, thrown away after a look ahead, and restored, with no code of its own.
`History` has only running totals, and the reference keeps its own copy. So steps without atoms, a later `reference` and a corrected script need no care.
`fix nvt/uef` chooses other edges without that call, and so ends the numbers. `md` has no tilts, and remaps all atoms, so its history is empty.

## Images

An atom's unwrapped move, less what the box has carried it, is the same for all its images. The partition that holds the atom's site computes it, and the tiles add it to each ghost. The kernel no longer folds anything.
The mean is now 0.42391, as OVITO has it for unwrapped atoms. OVITO's default gives 0.788.

Without flags, the first idea was to fold pairs as before, and to give up once one is a quarter of a side astray. That fails ordinary dumps with much slip, and needs a global latch.
Following each atom from frame to frame costs 12 carried bytes, and gives the true strain for any slip in small steps. An atom that is lost stays NaN, which spreads to exactly its neighbours.

## Remaps

A command is judged exactly: all atoms' places in the box before it, against those after it. The rehearsal and the run share that code. The rehearsal refuses only if no result decides whether the line is reached.

Within a run the dynamics blur that. `remap v` is the usual way to shear a glass, so it must keep its strain. A fix's words therefore only decide how strictly the atoms are asked, and the atoms decide.

| Option for asking them | Outcome |
|---|---|
| Compare the local deformation with the box's | Any plastic flow fails it. Not built. |
| Let sites stay where the atoms were left | Gives numbers beside new vacuum, but a cut throws half a layer across the box, and each site would need its own box. Not built. |
| Fit their moves by shares of the box's change | Finds a gap at the box's face, and passes slip and cracks within the box. **Chosen.** |

That fit also runs where all atoms were remapped, since a stretched slab springs back and then misses its sites. It uses 512 atoms, and can only withhold a number.
It failed in real copper under `remap none`, where the break took over a tenth of the atoms across the face: a dump again had 282 vacancies. So vacancies also end where the atoms span the width that they had, wherever the gap lies.
A crack within a tenth of the box from its face looks like added vacuum in a dump, and costs it the means.

## Dumps

A wrong guess of ours: that atoms which have kept their places settle a flip. Without flags, a slip by one side on one plane looks exactly like a shear by one side, and a tall box stores that much strain before it yields.
So the box and the atoms must agree, or the dump has no numbers from that frame on. Flags tell the two apart, unless the plane is the box's face.

OVITO's Wigner-Seitz analysis counted 504 vacancies in a perfect crystal whose atoms were given unwrapped, several boxes away. The tests wrap them first.

## What no reader can know

Take a crystal at rest, and one whose upper half slides by exactly one side between two frames. Without flags, their dumps are equal byte for byte. With flags, so are those of a box at rest and of one that shears by a side while its atoms stay behind, which is a slip on its face: the flip changes the flags of no atom inside.
So every rule gives both the same answer, and only three are possible.

| Answer | Outcome |
|---|---|
| No strain for any dump without flags, or with a tilt | Never wrong, but it refuses most dumps, which OVITO measures. |
| A key by which the user vouches | Everyone would set it. |
| Define the strain by the shortest way from frame to frame, and publish that definition beside it | **Chosen.** |

A reference of 0.9.1 is the same case, with one frame from the reference to the resume. A glass that was a melt has any flags at a later reference, so the present flags prove nothing there.
The first atoms are different. A script's were saved unwrapped, and `md`'s were wrapped from an input that mostly lies in its box. So an atom whose flags would have had it begin over a third of a side outside the box is lost.
That also withholds the strain of a stopped `md` run whose input was such a glass. We prefer that to a slip that goes unseen.

## Cost

Seconds of one busy core for a step of 108,000 atoms in a box that stretches, in two runs each:

| | Strain | Vacancies |
|---|---|---|
| 0.9.1 | 0.45, 0.39 | 0.30, 0.26 |
| Now | 0.48, 0.41 | 0.36, 0.38 |

## Which reference a run has

A dump counts from its first frame, and a simulation of your own from the atoms that its `start` gives to `save_atoms`. Without any, it counts from the first snapshot that is measured, as does a run that is resumed with these keys added.
A script takes a new one with its first timesteps, and with the first after each `clear`. Strain follows renumbered atoms.

## When a measurement is withheld

| What happens after the reference | Strain | Vacancies |
|---|---|---|
| A command changes the periodic box and leaves any atom behind, as `change_box` without `remap` or `replicate` does. A script that is sure to do so is refused at its start. | none | none |
| Other axes become periodic, or `fix nvt/uef` turns the box. | none | none |
| A fix changes the box with `remap v`, `remap none`, `dilate` or for a group. | none if that opens a gap | none while a tenth of the atoms are 0.4 spacings from their sites |
| The atoms do not keep up with a change of the box, as when a slab springs back, a crack parts them, or a dump gains vacuum. | in a dump, none if a gap opens at the box's face | none |
| A dump lacks image flags, or a script resets them. | none once an atom moves a third of a side in such a step | measured |
| A dump's image flags are reset. | none | measured |
| A dump leaves open whether its box has flipped. | none | none |

A dump does not record flips, and your own code tells none. A tilt that changes by under a quarter of the side that it lies along is taken to do just that, and one beyond 0.6 sides to have no flips, unless the atoms fit another reading better. A larger change counts only if the atoms have kept their places in the box.

A slip by a whole side between two frames changes nothing in a dump, if it is on the box's face or the dump lacks image flags. The strain is then that of the shortest way from frame to frame, and `strain_assumes` says so. Write `ix iy iz`, and several frames for each side that the box shears.
