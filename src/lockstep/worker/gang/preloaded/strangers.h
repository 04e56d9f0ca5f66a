// When a waiting rank yields a core that it has to itself. See journal/strangers.md.
#include <stdint.h>

typedef struct {  // A node's ranks share it. A lost update costs one yield at most.
    _Atomic int64_t known_until_ns, next_pause_ns, pause_until_ns;
} Strangers;

int lockstep_may_yield(Strangers *strangers, int64_t now_ns, int64_t waited_ns);
void lockstep_note_yield(Strangers *strangers, int64_t now_ns, int64_t away_ns);
