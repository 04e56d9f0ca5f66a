# The manual offered `render` for a simulation of one's own

- **Found by** a model tester of the toolkit.
- **It showed** as a refusal by `lockstep render`, after "can use everything on this page".
- **Cause.** Such a snapshot does not hold its box, grid or masses.
- **Fix.** The manual names the exception. A further block with those would break programs that hand on all of `step.names`.
- **Test.** None; the refusal is unchanged.
