# Telling `None` from NaN in results

**Problem.** JSON has only `null` for both. A number that was `None` in nine steps of ten got an all-red plot and "NaN in 396 steps", which hid a real NaN.

| Option | Why not |
|---|---|
| Python's tokens `NaN` and `Infinity` | The lines stop being JSON. Browsers and msgspec refuse them. |
| The texts `"nan"` and `"inf"` | A column changes its type, and a user's own text becomes a number. |
| Leaving `None` out of the line | It cannot be done inside a list, and `line["x"]` fails where it worked. |
| Marking each `None` | Old lines would keep their meaning, but the common case would get the extra entry. |
| **`null`, and an entry that marks each NaN** | Chosen. A line without such numbers keeps its bytes. |

An old line has no marks, so its `null` may be either. A first plan read it as `None`, which would have hidden the blow-ups of old runs.
The packed result's format, now 2, tells the two kinds of line apart, and the dashboard counts old nulls as "NaN or None".

Python's results first carried the marks as they were. A test that compared whole dictionaries showed how odd that is, so they now have the numbers themselves.
Every NaN there is `math.nan`, since two dictionaries with different NaN objects are unequal.
