# A new function in a running run, and what it costs

**Problem.** A measurement could be steered only if the run had loaded it. Adding one meant a stop and a resume, and a slow one showed only as "analysis".

| Option | Verdict |
|---|---|
| A new version of the program, as on a resume | Ranks start again, and `steering.json` would not repeat the run. |
| **The file's text travels in the order** | Chosen. It survives what orders survive, and a replay gives the same bytes. It shares the orders' 16,384 characters. |

An order can now hold code. So a checkpoint's steering, which may be another user's, is refused if it has any, unless `--steering` names it.

`lockstep.naming` labels tasks with the measurement that they serve, and the status adds their time by that label. A task that several measurements share has none.
