/*
 * Recovery from one witness in a group of three (WitnessRegistration and WitnessRegistry). It extends restart.pml, which
 * explains the one promise, its collector and the fence, and checks the same property: a replica whose response counted
 * toward a quorum never resumes without the promise.
 *
 * Replicas restart, register and revoke any number of times; a shutdown is a final registration and a restart. It ends
 * its receiver's own registration with the sender, and lets the receiver answer the third replica for both. A registered
 * replica responds only with a promise that its witness already has, on disk or in memory. A witness reads a registration
 * only when it answers, which voids those in flight, so a registration arrives at once or never.
 *
 * check pass: -DSHUTDOWNS
 * check fail: -DNO_REGISTRATION
 * check fail: -DNO_RESTRICTION
 * check fail: -DTWO_WITNESSES
 * check fail: -DREUSE_REGISTRATION
 * check fail: -DACCEPT_LATE_REGISTRATION
 * check fail: -DUNCONFIRMED_REVOCATION
 * check fail: -DIGNORE_REGISTERED_POSITION
 * check fail: -DIGNORE_UNSYNCED_ENTRIES
 * check fail: -DSHUTDOWNS -DANSWER_FOR_RUNNING_REPLICA
 * check fail: -DSHUTDOWNS -DANSWER_FOR_RESTARTED_REPLICA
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
bool shut_down[N * N]; /* It is final and unclaimed. */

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

/* The collector chooses its last nonce just before the first response, so any number of recoveries can precede that. */
inline renew_epoch(j) {
    unfenced = (counted == 0 -> unfenced : unfenced & ~(1 << j))
}

/* A replica sends its epoch only after its survey, and a collector renews its nonce when it first sees an epoch. */
inline complete_survey(i) {
    renew_epoch(i);
    if
    :: HAS(informed, i) && !HAS(durable, i) -> phase[i] = BELOW_FLOOR
    :: else -> resume(i)
    fi;
    clear_round(i)
}

/* A replica accepts none during its survey, which the sender's successor could bypass after a shutdown. */
inline add_registration(j, i, content) {
    registry[PAIR(j, i)] = (phase[j] == ASKING -> ABSENT : content);
    shut_down[PAIR(j, i)] = false;
    claimed[PAIR(j, i)] = false
}

inline delete_registration(j, i) {
    registry[PAIR(j, i)] = ABSENT;
    shut_down[PAIR(j, i)] = false;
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

#define THIRD(i, j) (N - (i) - (j))
#ifdef ANSWER_FOR_RUNNING_REPLICA
#define ANSWERS_FOR(j, k) (IS_WITNESS(j, k) && !claimed[PAIR(j, k)])
#else
#define ANSWERS_FOR(j, k) (phase[j] == RECOVERED && shut_down[PAIR(j, k)])
#endif

inline shut_down_with(i, j) {
    add_registration(j, i, WITHOUT_PROMISE + HAS(durable, i));
    shut_down[PAIR(j, i)] = phase[j] != ASKING;
    witness[j] = (witness[j] == i -> NONE : witness[j])
}

inline answer(j, i) {
    renew_epoch(j);
    claimed[PAIR(j, i)] = registry[PAIR(j, i)] != ABSENT;
#ifndef ANSWER_FOR_RESTARTED_REPLICA
    shut_down[PAIR(j, i)] = false;
#endif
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
    :: d_step {
        phase[i] == ASKING && ANSWERS_FOR(j, THIRD(i, j));
        answer(j, i);
        informed = informed | ((registry[PAIR(j, THIRD(i, j))] == WITH_PROMISE || HAS(unsynced, j)) << i);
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
#ifdef SHUTDOWNS
        if
        :: d_step { phase[_pid] == RECOVERED && witness[_pid] != PEER(_pid, 2); shut_down_with(_pid, PEER(_pid, 1)) }
        :: d_step { phase[_pid] == RECOVERED && witness[_pid] != PEER(_pid, 1); shut_down_with(_pid, PEER(_pid, 2)) }
        :: true
        fi;
#endif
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
