/*
 * The restart rule of the raft module (RecoverySurvey and RestartFence).
 *
 * Raft's safety rests on one use of the disk: a replica whose vote or acknowledgement counted toward a quorum never acts
 * as if it had not given it. This model checks that the rule provides that on disks that can be rolled back. It has one
 * promise (a vote, or an entry) and one collector (a candidate, or a leader).
 *
 * The collector is not a replica, so no recovery reaches it; that includes the case in which it is one. A response counts
 * from the moment it is sent, which includes every later delivery. The model starts when the collector chooses its last
 * nonce, and leaves out responses that do not count, since those only add copies. Members do not change. Three replicas
 * restart any number of times, and five at most MAX_RESTARTS times.
 *
 * check pass: -DN=3
 * check pass: -DN=5 -DMAX_RESTARTS=3
 * check fail: -DN=3 -DTRUST_DISK
 * check fail: -DN=3 -DCOUNT_ITSELF
 * check fail: -DN=3 -DNO_FENCE
 * check fail: -DN=3 -DMAX_ROLLED_BACK=2
 * check fail: -DN=5 -DMAX_RESTARTS=1 -DNO_FENCE
 * check fail: -DN=5 -DMAX_RESTARTS=2 -DCOUNT_UNRECOVERED
 * check fail: -DN=5 -DMAX_RESTARTS=3 -DIGNORE_INCARNATIONS
 */

#define MAJORITY (N / 2 + 1)
#define EVERYONE ((1 << N) - 1)
#define HAS(set, i) ((set >> i) & 1)
#define ADD(set, i) set = set | (1 << i)
#define REMOVE(set, i) set = set & ~(1 << i)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#ifndef MAX_ROLLED_BACK
#define MAX_ROLLED_BACK (N / 2)
#endif

#ifdef COUNT_ITSELF
#define REQUIRED_ANSWERS (MAJORITY - 1)
#else
#define REQUIRED_ANSWERS MAJORITY
#endif

#ifdef COUNT_UNRECOVERED
#define COUNTS_AS_RECOVERED(i) true
#else
#define COUNTS_AS_RECOVERED(i) (phase[i] == RECOVERED)
#endif

/* The code waits for either kind of conclusive round. The model guesses at the restart which one it will be. */
mtype = { RECOVERED, ASKING_MAJORITY, ASKING_ALL, BELOW_FLOOR };
mtype phase[N] = RECOVERED;

/* Sets of replicas, one bit each. */
byte answerers[N]; /* Those that answered this replica's current round. */
byte durable;      /* The disk holds the promise. */
byte informed;     /* An answer of the current round held the promise. */
byte rolled_back;  /* Restarted on a disk that lost the promise, and not recovered since. */
byte counted;      /* Responded while unfenced. */
byte unfenced = EVERYONE; /* Still has the recovery epoch that the collector saw before it chose its nonce. */

bool forgotten; /* A counted replica resumed voting and acknowledging without the promise. */
byte restart_count;

inline resume(i) {
    phase[i] = RECOVERED;
    REMOVE(rolled_back, i);
    forgotten = forgotten || (HAS(counted, i) && !HAS(durable, i))
}

inline clear_round(i) {
    answerers[i] = 0;
    REMOVE(informed, i)
}

inline restart(i, next_phase) {
#ifdef MAX_RESTARTS
    restart_count++;
#endif
    REMOVE(unfenced, i);
    clear_round(i);
    phase[i] = next_phase;
#ifndef IGNORE_INCARNATIONS
    /* A round that this replica has yet to answer will see a new incarnation, and is not conclusive. */
    for (peer : 0 .. N - 1) {
        if
        :: phase[peer] == ASKING_ALL && !HAS(answerers[peer], i) -> clear_round(peer)
        :: else
        fi
    }
    peer = 0;
#endif
#ifdef TRUST_DISK
    resume(i)
#endif
}

/* The replicas are symmetric, so the k-th restart need only be tried on the first k of them. */
#ifdef MAX_RESTARTS
#define MAY_RESTART(i) (restart_count < MAX_RESTARTS && i <= restart_count)
#else
#define MAY_RESTART(i) true
#endif
#define MAY_ROLL_BACK(i) (HAS(durable, i) && (HAS(rolled_back, i) || SIZE(rolled_back) < MAX_ROLLED_BACK))
#define MAY_ANSWER(j, i) (j < N && j != i && !HAS(answerers[i], j) \
    && (phase[i] == ASKING_ALL || (phase[i] == ASKING_MAJORITY && COUNTS_AS_RECOVERED(j % N))))

inline answer(j, i) {
    d_step {
        MAY_ANSWER(j, i);
#ifndef NO_FENCE
        REMOVE(unfenced, j);
#endif
        ADD(answerers[i], j);
        informed = informed | (HAS(durable, j) << i);
        if
        :: SIZE(answerers[i]) == (phase[i] == ASKING_ALL -> N - 1 : REQUIRED_ANSWERS) ->
            if
            :: HAS(informed, i) && !HAS(durable, i) -> phase[i] = BELOW_FLOOR
            :: else -> resume(i)
            fi;
            clear_round(i)
        :: else
        fi;
        assert(!(forgotten && SIZE(counted) == MAJORITY))
    }
}

active [N] proctype replica() {
    byte peer;
end:
    do
    :: d_step { /* Catches up. */
        phase[_pid] == BELOW_FLOOR;
        ADD(durable, _pid);
        resume(_pid)
    }
    :: d_step { /* Makes the promise durable and responds to the collector. */
        phase[_pid] == RECOVERED && HAS(unfenced, _pid);
        ADD(durable, _pid);
        ADD(counted, _pid);
        unfenced = (SIZE(counted) == MAJORITY -> 0 : unfenced & ~counted);
        assert(!(forgotten && SIZE(counted) == MAJORITY))
    }
    :: atomic {
        MAY_RESTART(_pid);
        if
        :: MAY_ROLL_BACK(_pid) -> REMOVE(durable, _pid); ADD(rolled_back, _pid)
        :: true
        fi;
        if
        :: restart(_pid, ASKING_MAJORITY)
        :: restart(_pid, ASKING_ALL)
        fi
    }
    :: answer(0, _pid)
    :: answer(1, _pid)
    :: answer(2, _pid)
    :: answer(3, _pid)
    :: answer(4, _pid)
    od
}
