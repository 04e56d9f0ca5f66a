# What a resume may change, and results that are gone

## Changed input files

0.2.0 recorded each input's checksum and never compared them, so a rate that went from 1 to 100 gave one folder with two trajectories.

| Option | Why not |
|---|---|
| Put every input into `identity` | Nothing overrides `identity`, and stopped runs of 0.2.0 lack those entries. |
| Skip the check for programs that have an `identity` | One entry for a seed would switch it off for every file. |
| Guess which files only the analysis reads | Files are named while the program loads, before either side runs. |
| **Compare the two manifests in the client, unless the program marks the file** | Chosen. It needs no new stored field in the record, and works for old runs. |

On a running cluster the old manifest comes from the keepers' bundle, which costs one download. The price is a break: a program that
keeps `steps` in an input file needs `may_change=True` or the option. Our own stored runs were the first to meet that.

## A misspelt carried name

To refuse every name that was not carried would break an analysis that gains state on a resume, or carries only every tenth step.
To refuse at unfolding would break steps that take turns with two names. So unfolding only notices a name that is read and not carried
beside one that is carried and not read, and a small task then looks at what the step before really kept. A program that never calls
`carry` at all still gets `None`.

## Results that are gone

At first we refused both to skip lost steps and to leave a hole in a folder, since either would end the rule that a folder's lines are one
checked chain. The steps after a loss went into a folder of their own, with its own `first_step`. That decision was [reversed later](fetch-with-gaps.md).

The client finds the end of a gap with the vault's existing request for copies, 4,096 keys at a time. It says "gone" only when every
node that ever kept results has twice said that it lacks them. Otherwise it names the silent ones.
