# Short runs showed recovery time without a fault

- **Found by** measurements of short runs, where it was 7 to 11%.
- **Cause.** Loading a program and launching ranks are booked under `recovery`, as the manual says, but the summary and the dashboard said only "recovery".
- **Fix.** They say "starting or recovering". The stored key keeps its name.
