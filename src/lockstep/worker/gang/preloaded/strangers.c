// A stranger keeps a core for a whole slice, and all ranks then wait for the one that is away.
// So they yield to strangers only together: in a *pause*, which a long wait opens. Each stranger has
// then had its share, and the kernel takes no core away until the next.
#include "strangers.h"

enum {
    SERVICE_NS_MAX = 500000,  // After a longer yield, strangers are known for some time.
    SLICE_NS_MAX = 20000000,  // The rank has probably been stopped.
    KNOWN_SLICES = 50,
    WORKING_SLICES = 2,  // Between two pauses. Ranks that came back apart would give way in turn.
    LONG_WAIT_NS = 800000,
};

int lockstep_may_yield(Strangers *strangers, int64_t now_ns, int64_t waited_ns) {
    if (now_ns >= strangers->known_until_ns) return 1;
    if (waited_ns > LONG_WAIT_NS && now_ns >= strangers->next_pause_ns)
        strangers->next_pause_ns = strangers->pause_until_ns = now_ns + LONG_WAIT_NS;
    return now_ns < strangers->pause_until_ns;
}

static void put_off(_Atomic int64_t *time_ns, int64_t until_ns) {
    if (*time_ns < until_ns) *time_ns = until_ns;
}

void lockstep_note_yield(Strangers *strangers, int64_t now_ns, int64_t away_ns) {
    if (away_ns <= SERVICE_NS_MAX) return;
    int64_t slice_ns = away_ns < SLICE_NS_MAX ? away_ns : SLICE_NS_MAX;
    put_off(&strangers->known_until_ns, now_ns + KNOWN_SLICES * slice_ns);
    put_off(&strangers->next_pause_ns, now_ns + WORKING_SLICES * slice_ns);
}
