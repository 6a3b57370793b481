/*
 * P4 across a failover. Node 0 leads term 1, and may be paused or cut off for any time. Node 1 is elected
 * in term 2 and records a leave. Node 0 still reaches a peer, and must not vouch for the membership.
 *
 * Compile with -DDEPOSED. Each -DWITHOUT_* switches one rule off. A tick is 2.5 s, as in protocol.pml.
 */

#define KEY_VALIDITY  6 /* 14 s, rounded up */
#define LOCKOUT_LIMIT 6 /* P4: 15 s */
#define NONE 255
#define advance(age, limit) age = (age < limit -> age + 1 : age)

byte term[3] = 1;
bool is_elected;           /* node 1 leads term 2 */
byte departure_age = NONE; /* since it committed the leave */

/* Node 0's commit: finalised, confirmed by one other node, released. */
byte batch_age = NONE;
bool is_asked[3], is_acknowledged, is_confirmed;

byte renewal_age = NONE;           /* the renewal in flight to the peer */
byte confirmed_age = KEY_VALIDITY; /* the peer's date of the last one, from which senders count */

#ifdef WITHOUT_TERM_CHECK
#define is_leading true
#else
#define is_leading (term[0] == 1)
#endif

#ifdef WITHOUT_QUORUM
#define has_quorum true
#else
#define has_quorum is_confirmed
#endif

inline end_commit() {
  batch_age = NONE;
  is_asked[1] = false;
  is_asked[2] = false;
  is_acknowledged = false;
  is_confirmed = false
}

/* A node in term 1 acknowledges the heartbeat of a read index. A later term deposes node 0. */
inline answer_heartbeat(node) {
  is_asked[node] = false;
  if
  :: term[node] == 1 -> is_acknowledged = true
  :: else -> term[0] = 2
  fi
}

active proctype failover() {
  do
  :: d_step { advance(departure_age, LOCKOUT_LIMIT); advance(batch_age, KEY_VALIDITY);
       advance(renewal_age, KEY_VALIDITY); advance(confirmed_age, KEY_VALIDITY) }

  /* Nodes 1 and 2 are a majority. */
  :: d_step { !is_elected -> term[1] = 2; term[2] = 2; is_elected = true }
  :: d_step { is_elected && departure_age == NONE -> departure_age = 0 }
  :: d_step { is_elected -> term[0] = 2 }

  /* Node 2 restarts from an old disk. The guard gives it the highest term of the two others. */
#ifdef WITHOUT_VOTE_GUARD
  :: d_step { term[2] = 1 }
#else
  :: d_step { term[2] = (term[0] > term[1] -> term[0] : term[1]) }
#endif

  /* Node 0. Its core may run on after Raft has left the term. */
  :: d_step { batch_age == NONE -> batch_age = 0; is_asked[1] = term[0] == 1; is_asked[2] = term[0] == 1 }
  :: d_step { is_asked[1] -> answer_heartbeat(1) }
  :: d_step { is_asked[2] -> answer_heartbeat(2) }
  :: d_step { is_acknowledged && is_leading -> is_confirmed = true }
  /* As a follower it gets a read index from its successor. */
  :: d_step { batch_age != NONE && term[0] == 2 && is_leading -> is_confirmed = true }
  :: d_step { batch_age != NONE -> end_commit() }
  :: d_step { batch_age != NONE && has_quorum && renewal_age == NONE ->
#ifdef WITHOUT_BATCH_DATING
       renewal_age = 0;
#else
       renewal_age = batch_age;
#endif
       end_commit() }

  /* The peer, which node 1 does not reach, and a frame under a key that the membership holds. */
  :: d_step { renewal_age != NONE -> confirmed_age = (renewal_age < confirmed_age -> renewal_age : confirmed_age); renewal_age = NONE }
  :: d_step { confirmed_age < KEY_VALIDITY -> assert(departure_age == NONE || departure_age < LOCKOUT_LIMIT) }
  od
}
