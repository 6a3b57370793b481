/*
 * Leases, renewals and valid_until for one membership:
 *
 *   device --keep-alive--> home server --events, renewals--> peer --deltas--> sender
 *
 * Compile with one of -DP2, -DP4, -DP6 and -DNO_GHOST. Each -DWITHOUT_* switches one rule off.
 *
 * A tick is 2.5 s. Every instant is stored as its age and saturates, so the state space is finite
 * and the search covers runs of any length, with any number of faults.
 */

#define LEASE_DELAY        8  /* 20 s */
#define ENTRY_TTL          14 /* 35 s */
#define KEY_VALIDITY       6  /* 14 s, rounded up */
#define ROSTER_FRESHNESS   2  /* 5 s */
#define REMOVAL_BACKDATING 2  /* 5 s */
#define GRACE_PERIOD       4  /* 9 s, rounded up */
#define REPLICATION_DELAY  2  /* 5 s: the longest delay between connected servers */

#define CONNECTED_LIMIT    12 /* P2: 30 s */
#define EXPIRY_LIMIT       24 /* P2: 60 s */
#define LOCKOUT_LIMIT      6  /* P4: 15 s */
#define GHOST_LIMIT        2  /* P3: 5 s */
#define RESUME_LIMIT       3  /* P6: 5 s to reach the server, and the handshake */

/* Older renewals have no effect on the property. */
#if defined(P2) || defined(P6)
#define MAX_RENEWAL_AGE ENTRY_TTL
#else
#define MAX_RENEWAL_AGE KEY_VALIDITY
#endif

#define NONE 255
#define STALE (ROSTER_FRESHNESS + 1)
#define advance(age, limit) age = (age < limit -> age + 1 : age)

#ifdef WITHOUT_ECHO_DATING
#define date(age) 0
#else
#define date(age) age
#endif

/* The observer's variables. The protocol never reads them. */
byte silence_age;          /* since the device's last keep-alive; P2 only */
byte departure_age = NONE; /* since the leave or the ban was recorded */
bool was_connected = true; /* no fault so far; P2 only */
bool has_hung_up;
byte return_age = NONE;    /* since the home server's last start or stall; P6 only */
bool was_renewed;          /* in this tick, without delay, and with a running lease; P6 only */

/* The home server. Only log_length survives a crash. */
mtype = { UP, STALLED, CRASHED, FULL, PARTIAL, OVERDUE, UNRESUMED };
mtype home = UP;
#define JOINED 1
#define LEFT   2
byte log_length = JOINED;  /* the durable log: the join, then the leave */
byte lease_age;            /* LEASE_DELAY means overdue */
byte grace;                /* the ticks for which an overdue lease does not fire */
bool is_unresumed;
byte keep_alive_age = NONE; /* the keep-alive in flight */

/* The link. It delivers in order, so a renewal is behind the events sent before it. */
byte sent_length;
byte renewal_age = NONE;   /* the renewal in flight */
byte renewal_mark;         /* sent_length when it was written */
mtype renewal_kind = FULL; /* PARTIAL names only other memberships; OVERDUE and UNRESUMED name this one */

/* The peer. */
byte received_length;
byte confirmed_age = KEY_VALIDITY; /* the last renewal that confirmed the membership; P4 only */
byte renewed_age = ENTRY_TTL;      /* the last renewal that restarted the TTL */
byte covered_age = STALE;          /* the last renewal, unless it names the membership */
bool is_listed;

/* The sender, a device of the peer. */
byte delta_age = NONE;     /* the confirmed_at that the delta in flight carries */
bool delta_is_listed;
byte key_age = KEY_VALIDITY; /* confirmed_at of the generations that the membership holds */
bool is_ban_in_flight;
bool is_banned;

#define is_running   (home == UP)
#define is_overdue   (log_length == JOINED && lease_age == LEASE_DELAY)
#define is_ban_due   (is_ban_in_flight && departure_age == REPLICATION_DELAY)
#define is_leave_due (was_connected && departure_age == REPLICATION_DELAY && received_length < LEFT)

#ifdef WITHOUT_LEASE
#define is_lease_due false
#else
#define is_lease_due (is_running && is_overdue && grace == 0)
#endif

#ifdef WITHOUT_ABSENCES
#define is_absent false
#else
#define is_absent is_overdue
#endif

#ifdef WITHOUT_FULL_TTL
#define extends_ttl true
#elif defined(P2)
/* The worst case for P2 is a room of version 3, and that for P6 one of version 2. */
#define extends_ttl is_covering
#else
#define extends_ttl (renewal_kind == FULL)
#endif

#ifdef WITHOUT_UNRESUMED
#define is_confirming true
#else
#define is_confirming (renewal_kind != UNRESUMED)
#endif

#define is_covering (renewal_kind == FULL || renewal_kind == PARTIAL)
#ifdef WITHOUT_NAMED_ADMISSION
#define is_admitting true
#else
#define is_admitting is_covering
#endif

#ifdef WITHOUT_PARTIAL_COVER
#define is_unexpired (renewed_age < ENTRY_TTL)
#else
#define is_unexpired (renewed_age < ENTRY_TTL || covered_age < STALE)
#endif

#ifdef WITHOUT_RENEWAL_ORDER
#define is_log_sent true
#else
#define is_log_sent (sent_length == log_length)
#endif

#define may_renew (is_running && !is_lease_due && is_log_sent && renewal_age == NONE)

#ifdef WITHOUT_FRESHNESS
#define is_renewal_fresh true
#else
#define is_renewal_fresh (date(renewal_age) <= ROSTER_FRESHNESS)
#endif

#ifdef WITHOUT_FREEZE
#define is_frozen false
#else
#define is_frozen (!delta_is_listed || is_banned)
#endif

#ifdef WITHOUT_VALID_UNTIL
#define may_encrypt (key_age < KEY_VALIDITY || is_listed)
#else
#define may_encrypt (key_age < KEY_VALIDITY)
#endif

inline record_departure() {
  departure_age = (departure_age == NONE -> 0 : departure_age)
}

inline commit_leave() {
  log_length = LEFT;
  lease_age = 0;
  is_unresumed = false;
  grace = 0;
  keep_alive_age = NONE;
  record_departure()
}

inline write_renewal(kind) {
  renewal_age = 0;
  renewal_mark = sent_length;
  renewal_kind = kind
}

inline clear_renewal() {
  renewal_age = NONE;
  renewal_mark = 0;
  renewal_kind = FULL
}

inline start_grace() {
  home = UP;
#ifndef WITHOUT_GRACE
  grace = GRACE_PERIOD;
#endif
#ifdef P6
  return_age = 0;
#endif
}

/* Loses what is in flight. The next connection resends from the peer's mark. */
inline cut_link() {
  was_connected = false;
  sent_length = received_length;
  clear_renewal()
}

inline receive_renewal() {
#ifdef P4
  confirmed_age = (is_confirming && date(renewal_age) < confirmed_age -> date(renewal_age) : confirmed_age);
#endif
#ifdef P6
  was_renewed = renewal_age == 0 && is_covering;
#endif
#if defined(P2) || defined(P6)
  renewed_age = (extends_ttl && date(renewal_age) < renewed_age -> date(renewal_age) : renewed_age);
  covered_age = (is_covering && date(renewal_age) < STALE -> date(renewal_age) : STALE);
#endif
  if
  :: !is_listed && received_length == JOINED && is_renewal_fresh && is_admitting ->
     is_listed = true;
#ifdef NO_GHOST
     assert(departure_age == NONE || departure_age <= GHOST_LIMIT)
#endif
  :: else
  fi;
  clear_renewal()
}

/* The worst case for P4: the sender never rotates, and gives a listed member its key at once. */
inline receive_delta() {
  if
  :: !is_frozen && date(delta_age) < key_age -> key_age = date(delta_age)
  :: else
  fi;
  delta_age = NONE;
  delta_is_listed = false
}

inline advance_time() {
  advance(departure_age, LOCKOUT_LIMIT);
  advance(keep_alive_age, LEASE_DELAY);
  advance(renewal_age, MAX_RENEWAL_AGE);
  advance(confirmed_age, KEY_VALIDITY);
  advance(renewed_age, ENTRY_TTL);
  advance(covered_age, STALE);
  advance(delta_age, KEY_VALIDITY);
  advance(key_age, KEY_VALIDITY);
  if
  :: log_length == JOINED -> advance(lease_age, LEASE_DELAY)
  :: else
  fi;
  grace = (grace > 0 -> grace - 1 : 0);
#ifdef P6
  assert(!is_listed || !was_renewed || is_unexpired);
  was_renewed = false;
  return_age = (return_age < RESUME_LIMIT -> return_age + 1 : NONE);
#endif
#if (defined(P2) || defined(P6)) && !defined(WITHOUT_EXPIRY)
  is_listed = is_listed && is_unexpired;
#endif
#ifdef P2
  advance(silence_age, EXPIRY_LIMIT);
#endif
}

active proctype protocol() {
#ifndef P2
  was_connected = false;
#endif
  do
  /* Time passes unless an action is due. Any other message can be delayed without bound. */
  :: d_step { !is_lease_due && !is_ban_due && !is_leave_due -> advance_time() }

  /* The device. It can fall silent at any time. */
  :: d_step { log_length == JOINED && !has_hung_up && keep_alive_age == NONE -> keep_alive_age = 0; silence_age = 0 }
  :: d_step { keep_alive_age != NONE -> keep_alive_age = NONE }
  :: d_step { is_running && log_length == JOINED -> has_hung_up = true; commit_leave() }

  /* The home server. The first keep-alive after a start is a resume. */
  :: d_step { is_running && keep_alive_age != NONE ->
       lease_age = (date(keep_alive_age) < lease_age -> date(keep_alive_age) : lease_age);
       is_unresumed = false; keep_alive_age = NONE }
  :: d_step { is_lease_due -> assert(return_age == NONE); commit_leave() }
  :: d_step { is_running && sent_length < log_length -> sent_length++ }
  :: d_step { may_renew && is_absent -> write_renewal((is_unresumed -> UNRESUMED : OVERDUE)) }
  :: d_step { may_renew && !is_absent -> write_renewal(FULL) }
  :: d_step { may_renew && !is_absent -> write_renewal(PARTIAL) } /* another device is missing */

  /* Faults. */
  :: d_step { cut_link() }
  :: d_step { home == UP -> home = STALLED; grace = 0; was_connected = false }
  :: d_step { home == STALLED -> start_grace() }
  :: d_step { home != CRASHED -> home = CRASHED; grace = 0; was_connected = false;
       lease_age = 0; is_unresumed = false; cut_link() }
#if defined(P4) || defined(NO_GHOST)
  /* The disk loses a hang-up of which no copy exists. */
  :: d_step { home == CRASHED && has_hung_up && received_length < LEFT -> log_length = JOINED }
#endif
  :: d_step { home == CRASHED -> start_grace(); is_unresumed = log_length == JOINED;
#ifndef WITHOUT_RESTART_LEASE
       lease_age = (is_unresumed -> LEASE_DELAY : 0)
#endif
     }

  /* The peer. */
  :: d_step { received_length < (renewal_age == NONE -> sent_length : renewal_mark) ->
       received_length++; is_listed = is_listed && received_length < LEFT }
  :: d_step { renewal_age != NONE && received_length >= renewal_mark -> receive_renewal() }
#if defined(P4) || defined(NO_GHOST)
  :: d_step { is_listed -> is_listed = false } /* an expiry, at any time */
#endif

#ifdef P4
  /* The sender. */
  :: d_step { delta_age == NONE ->
       delta_age = confirmed_age;
       delta_is_listed = is_listed }
  :: d_step { delta_age != NONE -> receive_delta() }
  :: d_step { delta_age != NONE -> delta_age = NONE; delta_is_listed = false }

  /* A ban by a third server that is connected to the sender. The home server may never learn of it. */
  :: d_step { departure_age == NONE -> record_departure(); is_ban_in_flight = true }
  :: d_step { is_ban_in_flight -> is_ban_in_flight = false; is_banned = true;
#ifndef WITHOUT_BACKDATING
       key_age = (key_age < REMOVAL_BACKDATING -> REMOVAL_BACKDATING : key_age)
#endif
     }

  /* A frame under a generation that the membership holds. */
  :: d_step { may_encrypt -> assert(departure_age == NONE || departure_age < LOCKOUT_LIMIT) }
#endif

#ifdef P2
  /* A read of the peer's roster. */
  :: d_step { is_listed && was_connected -> assert(silence_age < CONNECTED_LIMIT) }
  :: d_step { is_listed && !was_connected -> assert(silence_age < EXPIRY_LIMIT) }
#endif
  od
}
