/*
 * Recovery from one witness in a group of three (WitnessRegistration and WitnessRegistry). It extends restart.pml, which
 * explains the one promise, its collector and the fence, and checks the same property: a replica whose response counted
 * toward a quorum never resumes without the promise.
 *
 * Replicas restart, register and revoke any number of times; a shutdown is a registration followed by a restart. A registered
 * replica responds only with a promise that its witness already has, on disk or in memory. A witness reads a registration
 * only when it answers, which voids those in flight, so a registration arrives at once or never.
 *
 * check pass: -DCORRECT
 * check fail: -DNO_REGISTRATION
 * check fail: -DNO_RESTRICTION
 * check fail: -DTWO_WITNESSES
 * check fail: -DREUSE_REGISTRATION
 * check fail: -DACCEPT_LATE_REGISTRATION
 * check fail: -DUNCONFIRMED_REVOCATION
 * check fail: -DIGNORE_REGISTERED_POSITION
 * check fail: -DIGNORE_UNSYNCED_ENTRIES
 */

#define N 3
#define NONE N
#define HAS(set, i) ((set >> (i)) & 1)
#define ADD(set, i) set = set | (1 << (i))
#define REMOVE(set, i) set = set & ~(1 << (i))
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define PEER(i, distance) ((i + distance) % N)

/* Indexes what witness j knows of replica i. */
#define PAIR(j, i) ((j) * N + (i))

mtype = { RECOVERED, ASKING, BELOW_FLOOR };
mtype phase[N] = RECOVERED;
byte witness[N] = NONE;
byte answerers[N];

/* A registration is ABSENT, or states whether the disk of its sender held the promise. */
#define ABSENT 0
#define WITHOUT_PROMISE 1
#define WITH_PROMISE 2
bool delayed; /* Replica 1 has sent a registration to replica 2 at some time. */
byte registry[N * N];
bool claimed[N * N];   /* The current incarnation of the replica has asked for it. */

/* Sets of replicas, as in restart.pml. */
byte durable, informed, rolled_back, counted;
byte unfenced = 7;
byte unsynced; /* Holds the promise in memory, as a leader does whose followers commit without its disk. */
bool forgotten;

#define CHECK_PROPERTY assert(!(forgotten && SIZE(counted) >= 2))

inline resume(i) {
    phase[i] = RECOVERED;
    REMOVE(rolled_back, i);
    forgotten = forgotten || (HAS(counted, i) && !HAS(durable, i));
    CHECK_PROPERTY
}

inline clear_round(i) {
    answerers[i] = 0;
    REMOVE(informed, i)
}

inline complete_survey(i) {
    if
    :: HAS(informed, i) && !HAS(durable, i) -> phase[i] = BELOW_FLOOR
    :: else -> resume(i)
    fi;
    clear_round(i)
}

/* The collector chooses its last nonce just before the first response, so any number of recoveries can precede that. */
inline renew_epoch(j) {
    unfenced = (counted == 0 -> unfenced : unfenced & ~(1 << j))
}

inline add_registration(j, i, content) {
    registry[PAIR(j, i)] = content;
    claimed[PAIR(j, i)] = false
}

inline delete_registration(j, i) {
    registry[PAIR(j, i)] = ABSENT;
    claimed[PAIR(j, i)] = false
}

/* What the restart of replica i means for its peer j. */
inline change_incarnation(i, j) {
    delete_registration(i, j);
#ifndef REUSE_REGISTRATION
    if
    :: claimed[PAIR(j, i)] -> delete_registration(j, i)
    :: else
    fi;
#endif
}

#ifdef NO_REGISTRATION
#define IS_WITNESS(j, i) (phase[j] == RECOVERED)
#else
#define IS_WITNESS(j, i) (phase[j] == RECOVERED && registry[PAIR(j, i)] != ABSENT)
#endif

inline answer(j, i) {
    renew_epoch(j);
    claimed[PAIR(j, i)] = registry[PAIR(j, i)] != ABSENT;
    ADD(answerers[i], j);
    informed = informed | (HAS(durable, j) << i)
}

inline exchange_messages(i, j) {
    if
    :: d_step {
        phase[i] == RECOVERED && (witness[i] == NONE || witness[i] == j);
        witness[i] = j;
#ifdef ACCEPT_LATE_REGISTRATION
        delayed = delayed || (i == 1 && j == 2 && !HAS(durable, i));
#endif
        add_registration(j, i, WITHOUT_PROMISE + HAS(durable, i))
    }
    :: d_step { delayed && i == 1 && j == 2; add_registration(j, i, WITHOUT_PROMISE) }
    :: d_step { /* Revokes. */
        phase[i] == RECOVERED && witness[i] == j;
#ifndef UNCONFIRMED_REVOCATION
        renew_epoch(j);
        delete_registration(j, i);
#endif
        witness[i] = NONE
    }
    :: d_step { /* The rule of restart.pml, which for three replicas needs both answers. */
        phase[i] == ASKING && !HAS(answerers[i], j);
        answer(j, i);
        if
        :: SIZE(answerers[i]) == 2 -> complete_survey(i)
        :: else
        fi
    }
    :: d_step {
        phase[i] == ASKING && IS_WITNESS(j, i);
        answer(j, i);
#ifndef IGNORE_REGISTERED_POSITION
        informed = informed | ((registry[PAIR(j, i)] == WITH_PROMISE) << i);
#endif
#ifndef IGNORE_UNSYNCED_ENTRIES
        informed = informed | (HAS(unsynced, j) << i);
#endif
        complete_survey(i)
    }
    fi
}

#ifdef NO_RESTRICTION
#define MAY_RESPOND(i) true
#else
#define MAY_RESPOND(i) (witness[i] == NONE || HAS((durable | unsynced), witness[i]))
#endif

active [N] proctype replica() {
end:
    do
    :: d_step { phase[_pid] == BELOW_FLOOR; ADD(durable, _pid); resume(_pid) }
    :: d_step { _pid == 0 && phase[_pid] == RECOVERED && counted == 0; ADD(unsynced, _pid) }
    :: d_step {
        phase[_pid] == RECOVERED && HAS(unfenced, _pid) && MAY_RESPOND(_pid);
        ADD(durable, _pid);
        ADD(counted, _pid);
        unfenced = (SIZE(counted) == 2 -> 0 : unfenced & ~counted);
        CHECK_PROPERTY
    }
    :: atomic {
#ifdef TWO_WITNESSES
        if
        :: phase[_pid] == RECOVERED ->
            add_registration(PEER(_pid, 1), _pid, WITHOUT_PROMISE + HAS(durable, _pid));
            add_registration(PEER(_pid, 2), _pid, WITHOUT_PROMISE + HAS(durable, _pid))
        :: true
        fi;
#endif
        if
        :: HAS(durable, _pid) && (rolled_back == 0 || HAS(rolled_back, _pid)) ->
            REMOVE(durable, _pid);
            ADD(rolled_back, _pid)
        :: true
        fi;
        d_step {
            phase[_pid] = ASKING;
            witness[_pid] = NONE;
            REMOVE(unsynced, _pid);
            renew_epoch(_pid);
            clear_round(_pid);
            change_incarnation(_pid, PEER(_pid, 1));
            change_incarnation(_pid, PEER(_pid, 2))
        }
    }
    :: exchange_messages(_pid, PEER(_pid, 1))
    :: exchange_messages(_pid, PEER(_pid, 2))
    od
}
