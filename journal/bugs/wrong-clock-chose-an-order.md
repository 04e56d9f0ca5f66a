# A wrong clock chose between a stop and a resume in silence

**Found by** a review of what the manual had given up.

**How it showed.** In the simulation, two groups that had given each other up confirmed a cancel and a resume. The one whose controller had the later date won.

**Cause.** Versions begin with a date, and nothing recorded whether one order knew of the other.

**Fix.** The register keeps each leader's last stop or resume (`Stance`), and a new one marks all that it knows as overruled. If a stop and a resume both stand, the run fails and says so, until the next order. That takes a cluster that has once given a machine up: otherwise all quorums meet, and the ballots rank rightly whatever the dates.
Drains are still ranked by date. No run could stop for them, and `lockstep status` shows the outcome.

**Test.** `test_wrong_dates_do_not_choose_between_a_stop_and_a_resume` in `tests/simulation/test_missed_orders.py`. `--giving-up` accepts such a failure only if its own account of who heard what shows two clashing orders.

**Cost.** With right clocks, such a run used to take the later order. Now it waits for its user.
