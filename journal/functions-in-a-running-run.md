# A new function in a running run, and what it costs

**Problem.** A measurement could be steered only if the run had loaded it. Adding one meant a stop and a resume, and a slow one showed only as "analysis".

| Option | Verdict |
|---|---|
| A new version of the program, as on a resume | Ranks start again, and `steering.json` would not repeat the run. |
| **The file's text travels in the order** | Chosen. It survives what orders survive, and a replay gives the same bytes. It shares the orders' 16,384 characters. |

An order can now hold code. So a checkpoint's steering, which may be another user's, is refused if it has any, unless `--steering` names it.

`lockstep.naming` labels tasks with the measurement that they serve, and the status adds their time by that label. A task that several measurements share has none.

## A restored file

A sent text holds while the program has the text that it replaced. So a user who restored the file and resumed got the steered function, with only a warning.
That resume cannot be told from one after a steer from another folder, or from the repeat of a run by its `steering.json`, where the order must hold. So it is refused, unless `--steering` gives that very change again. The same goes for a file that only the steering names, and that has been edited since.

| Option | Why not |
|---|---|
| The file always wins | It would undo a confirmed order in silence, and a repeated run that is resumed would give other bytes. |
| Note the path from which the text was sent | A repeated run has the old text at that path, and nobody has restored it. |
