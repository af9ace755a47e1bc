/*
 * The fences between the ledger, the payload store and the blob store.
 *
 * Raft is abstracted: each ledger command is one atomic step. One update is uploaded twice (two attempts),
 * and two drivers publish at once (a leader and a deposed one). Any time may pass between an actor's steps.
 *
 * -DCHECKED selects an invariant:
 *   EXACTLY_ONCE  the catalog holds the update once if its epoch is published, and otherwise not at all
 *   PAYLOADS      every quorum of voters can decode each accepted, unpublished payload
 *   BLOBS         every quorum of voters can decode the current blob
 *
 * Four voters store fragments of which two are needed, on three storage nodes: the rule of a degraded cluster, which has no margin.
 * Three voters store whole copies. For fragments, a removed voter counts as a lost disk until its removal has completed.
 *
 * -DRECONFIGURE adds two membership changes, and -DWIPE two disk losses with a rejoin between them;
 * either takes the place of the second driver.
 * -DFOUR_VOTERS starts with four voters instead of three.
 * -DREMOVED=FENCE removes one fence; fences_test.go shows that an invariant then fails.
 */

mtype = {
	EXACTLY_ONCE, PAYLOADS, BLOBS,
	DEDUPLICATION, ACCEPT_STAMP, ACCEPT_GENERATION, PUBLISH_EPOCH, PUBLISH_TALLY, PUBLISH_GENERATION,
	PAYLOAD_WINDOW, BLOB_STAMP, STAMP_RAISE, RECONFIGURE_FLUSH, RECONFIGURE_BLOBS, REJOIN_FLUSH, REJOIN_WINDOW, REJOIN_BLOBS,
	REMOVAL_FLUSH, REMOVAL_BLOBS
};
#ifndef REMOVED
#define REMOVED 0
#endif
/* Payloads and blobs do not affect each other, so each search leaves one of them out. */
#define CHECKS_BLOBS (CHECKED == BLOBS)
#define FENCE(name, condition) (REMOVED == name || (condition))

#define DISK_COUNT   4
#define MAX_EPOCH    3
#define STAMP_WINDOW 1
#define NO_BLOB      255

/* Sets of nodes are bit masks. */
#define COUNT(set)             (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_QUORUM(set, voters) (((set) & ~(voters)) == 0 && 2 * COUNT(set) > COUNT(voters))
/* No quorum can be formed from nodes that vote and lack the data, and one that has only a fragment. */
#define IS_DURABLE(storage_nodes, fragment_nodes) \
	(2 * (COUNT(voters & ~recovering & ~(storage_nodes)) + ((voters & (storage_nodes) & (fragment_nodes)) != 0 && !is_removing)) <= COUNT(voters))
#define FRAGMENT_NODES(storage_nodes) ((COUNT(voters) == 4) * (storage_nodes))
#define OPEN_EPOCH             (version + 1 + is_sealed)
#define BLOB(digest, node)     blob_stamp[(digest) * DISK_COUNT + (node)]
#define HOLDS(digest, node)    ((BLOB(digest, node) != NO_BLOB) << (node))
#define BLOB_NODES(digest)   (HOLDS(digest, 0) | HOLDS(digest, 1) | HOLDS(digest, 2) | HOLDS(digest, 3))
#define IN_EPOCH(epoch)        ((accepted_epoch[0] == (epoch)) + (accepted_epoch[1] == (epoch)))
#define IS_PUBLISHED(attempt)  (accepted_epoch[attempt] != 0 && accepted_epoch[attempt] <= version)
#define IS_PENDING(attempt)    (accepted_epoch[attempt] > version)

/* The ledger. There are only two digests, so that a blob's bytes can recur. */
byte version, generation, voters = 7;
bit is_sealed, is_removing;
bit catalog_digest[MAX_EPOCH + 1];
byte applied_count;
byte accepted_epoch[2];

/* The disks. */
byte payload_stamp[2], payload_nodes[2];
byte blob_stamp[2 * DISK_COUNT] = { 0, 0, NO_BLOB, NO_BLOB, NO_BLOB, NO_BLOB, NO_BLOB, NO_BLOB };
/* The storage nodes that have no whole copy, by attempt and by digest. */
byte payload_fragment_nodes[2], blob_fragment_nodes[2];
/* Voters that lost their disk. They store data, but take no part in a quorum. */
byte recovering;

hidden byte node;

inline put_blob(digest, stamp, storage_nodes, fragment_nodes) {
	blob_fragment_nodes[digest] = blob_fragment_nodes[digest] & (~storage_nodes | fragment_nodes) | fragment_nodes & ~BLOB_NODES(digest);
	for (node : 0 .. DISK_COUNT - 1) {
		if
		:: storage_nodes >> node & 1 && (BLOB(digest, node) == NO_BLOB || REMOVED != STAMP_RAISE && BLOB(digest, node) < stamp) ->
			BLOB(digest, node) = stamp
		:: else
		fi
	};
	skip
}

/* Sets storage_nodes to any smallest quorum of members. Larger ones only add storage nodes. */
#define OPTION(set, members, storage_nodes) :: IS_QUORUM(set, members) && 2 * COUNT(set) <= COUNT(members) + 2 -> storage_nodes = set
inline choose_storage_nodes(members, storage_nodes) {
	if
	OPTION(3, members, storage_nodes) OPTION(5, members, storage_nodes) OPTION(6, members, storage_nodes)
	OPTION(10, members, storage_nodes) OPTION(12, members, storage_nodes)
	OPTION(7, members, storage_nodes) OPTION(11, members, storage_nodes) OPTION(13, members, storage_nodes) OPTION(14, members, storage_nodes)
	fi
}

proctype ingress(bit attempt) {
	byte seen_generation;
	atomic {
		payload_stamp[attempt] = OPEN_EPOCH;
		seen_generation = generation;
		choose_storage_nodes(voters, payload_nodes[attempt]);
		payload_fragment_nodes[attempt] = FRAGMENT_NODES(voters)
	}
	/* Accept */
	d_step {
		if
		:: OPEN_EPOCH <= MAX_EPOCH &&
			FENCE(DEDUPLICATION, accepted_epoch[1 - attempt] == 0) &&
			FENCE(ACCEPT_STAMP, OPEN_EPOCH <= payload_stamp[attempt] + STAMP_WINDOW) &&
			FENCE(ACCEPT_GENERATION, seen_generation == generation) ->
			accepted_epoch[attempt] = OPEN_EPOCH
		:: else -> payload_stamp[attempt] = 0; payload_nodes[attempt] = 0; payload_fragment_nodes[attempt] = 0
		fi;
		seen_generation = 0
	}
}

proctype driver() {
	byte epoch, seen_generation, base_count, summed_count, storage_nodes;
	bit digest;
	do
	:: atomic { !is_sealed && version < MAX_EPOCH -> is_sealed = 1 }
	:: atomic {
		is_sealed ->
		epoch = version + 1;
		seen_generation = generation;
		base_count = applied_count;
		/* After a takeover, a slice may be left out or added twice. */
		if
		:: summed_count = IN_EPOCH(epoch)
		:: IN_EPOCH(epoch) > 0 -> summed_count = 0
		:: IN_EPOCH(epoch) > 0 -> summed_count = 2
		fi;
		if
		:: digest = catalog_digest[version] /* An idle seed writes no blob. */
		:: CHECKS_BLOBS ->
			if :: digest = 0 :: digest = 1 fi;
			choose_storage_nodes(voters, storage_nodes);
			d_step { put_blob(digest, epoch, storage_nodes, FRAGMENT_NODES(storage_nodes)); storage_nodes = 0 }
		fi
	}
	/* Publish */
	d_step {
		if
		:: is_sealed &&
			FENCE(PUBLISH_EPOCH, epoch == version + 1) &&
			FENCE(PUBLISH_TALLY, summed_count == IN_EPOCH(version + 1)) &&
			FENCE(PUBLISH_GENERATION, seen_generation == generation) ->
			version++; is_sealed = 0; catalog_digest[version] = digest; applied_count = base_count + summed_count
		:: else
		fi;
		epoch = 0; seen_generation = 0; base_count = 0; summed_count = 0; digest = 0
	}
	od
}

#define IS_COLLECTABLE(attempt) (payload_stamp[attempt] + (REMOVED == PAYLOAD_WINDOW -> 0 : STAMP_WINDOW) <= version)

/* Deletes a blob on all nodes at once, as seen at version seen. Deleting on fewer nodes only adds storage nodes. */
inline collect_blob(seen) {
	for (node : 0 .. DISK_COUNT - 1) {
		if
		:: FENCE(BLOB_STAMP, BLOB(1 - catalog_digest[seen], node) <= seen) -> BLOB(1 - catalog_digest[seen], node) = NO_BLOB
		:: else
		fi
	};
	blob_fragment_nodes[1 - catalog_digest[seen]] = blob_fragment_nodes[1 - catalog_digest[seen]] & BLOB_NODES(1 - catalog_digest[seen])
}

proctype collector() {
	do
	:: d_step { IS_COLLECTABLE(0) -> payload_nodes[0] = 0 }
	:: d_step { IS_COLLECTABLE(1) -> payload_nodes[1] = 0 }
	:: d_step { collect_blob(0) }
	:: d_step { version >= 1 -> collect_blob(1) }
	:: d_step { version >= 2 -> collect_blob(2) }
	:: d_step { version >= 3 -> collect_blob(3) }
	od
}

/* Reads the catalog and stores its blob on storage_nodes, which may finish several versions later. */
inline ensure_blob(storage_nodes) {
	d_step { seen_version = version };
	d_step {
		BLOB_NODES(catalog_digest[seen_version]) != 0 ->
		put_blob(catalog_digest[seen_version], seen_version, storage_nodes, 0);
		seen_version = 0
	}
}

inline wait_for_publication(epoch) {
	d_step { seen_version = epoch };
	d_step { version >= seen_version -> seen_version = 0 }
}

/* Adds node 3, then removes node 0. One change keeps all quorums overlapping, so only the second needs preparation. */
proctype reconfigure() {
	byte seen_version, storage_nodes;
	d_step { voters = 15; generation++ }
	wait_for_publication((REMOVED == RECONFIGURE_FLUSH -> 0 : OPEN_EPOCH));
	choose_storage_nodes(voters, storage_nodes);
	ensure_blob((REMOVED == RECONFIGURE_BLOBS -> 0 : storage_nodes));
	d_step { voters = 14; generation++; storage_nodes = 0; is_removing = 1 }
	wait_for_publication((REMOVED == REMOVAL_FLUSH -> 0 : OPEN_EPOCH));
	choose_storage_nodes(voters, storage_nodes);
	ensure_blob((REMOVED == REMOVAL_BLOBS -> 0 : storage_nodes));
	d_step { storage_nodes = 0; is_removing = 0 }
}

inline wipe_node(wiped) {
	d_step {
		recovering = 1 << wiped;
		payload_nodes[0] = payload_nodes[0] & ~recovering;
		payload_nodes[1] = payload_nodes[1] & ~recovering;
		BLOB(0, wiped) = NO_BLOB;
		BLOB(1, wiped) = NO_BLOB
	}
}

/*
 * A wiped node keeps its node ID, so the generation does not change, and an attempt that counted it before
 * the wipe can still be accepted until its stamp expires. The node votes only after that epoch is published.
 */
proctype wipe() {
	byte seen_version;
	wipe_node(0);
	wait_for_publication((REMOVED == REJOIN_FLUSH -> 0 : OPEN_EPOCH + (REMOVED == REJOIN_WINDOW -> 0 : STAMP_WINDOW)));
	ensure_blob((REMOVED == REJOIN_BLOBS -> 0 : 1));
	recovering = 0;
	wipe_node(1)
}

#define IS_EXACTLY_ONCE (applied_count == (IS_PUBLISHED(0) || IS_PUBLISHED(1)))
#define IS_PAYLOAD_DURABLE(attempt) (!IS_PENDING(attempt) || IS_DURABLE(payload_nodes[attempt], payload_fragment_nodes[attempt]))
#define ARE_PAYLOADS_DURABLE (IS_PAYLOAD_DURABLE(0) && IS_PAYLOAD_DURABLE(1))
#define IS_BLOB_DURABLE IS_DURABLE(BLOB_NODES(catalog_digest[version]), blob_fragment_nodes[catalog_digest[version]])
proctype monitor() {
	d_step { !(CHECKS_BLOBS -> IS_BLOB_DURABLE : (CHECKED == PAYLOADS -> ARE_PAYLOADS_DURABLE : IS_EXACTLY_ONCE)) -> assert(false) }
}

init {
	atomic {
#if defined(FOUR_VOTERS)
		voters = 15;
		BLOB(0, 2) = 0;
#endif
		run monitor();
		run collector();
		if
		:: CHECKS_BLOBS
		:: else -> run ingress(0); run ingress(1)
		fi;
		run driver();
#if defined(RECONFIGURE)
		run reconfigure()
#elif defined(WIPE)
		run wipe()
#else
		run driver()
#endif
	}
}
