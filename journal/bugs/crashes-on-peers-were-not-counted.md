# A task's crashes on other nodes were not counted

A task that always crashes should kill four workers for each owner. It killed five, since its second try, on a peer, came back as a plain refusal. If an idle node had stolen it first, that made six.
The message still said "4 times", and a fault test that allows five failed in about one run of three, on a crowded machine.

A returned task now brings its count of crashes home. Only the owner still fails the run, so a sick thief cannot.
