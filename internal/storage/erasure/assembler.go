package erasure

// Assembler collects the fragments of one piece of data, which may have been encoded several times.
// Fragments are decoded together only if their Encoding values are equal apart from ShardCount, on which no shard depends.
type Assembler struct {
	// IsExpected reports whether data, decoded from fragments with that ID, is the requested data and intact.
	IsExpected func(id ID, data []byte) bool
	// Data is set once AddFragments returns 0.
	Data []byte

	isComplete bool
	shards     map[Encoding]map[int][]byte
}

// AddFragments returns the smallest number of further shards that can complete the data.
// It keeps references to message, and treats a malformed message as an empty one.
func (a *Assembler) AddFragments(message []byte) (neededCount int) {
	fragments, _ := ParseFragments(message)
	for _, f := range fragments {
		a.addFragment(f)
	}
	switch {
	case a.isComplete:
		return 0
	case len(a.shards) == 0:
		return 1
	}
	neededCount = MaxDataShards
	for encoding, shards := range a.shards {
		neededCount = min(neededCount, encoding.DataShardCount-len(shards))
	}
	return neededCount
}

func (a *Assembler) addFragment(f Fragment) {
	if a.shards == nil {
		a.shards = map[Encoding]map[int][]byte{}
	}
	key := f.Encoding
	key.ShardCount = 0
	if a.shards[key] == nil {
		a.shards[key] = map[int][]byte{}
	}
	shards := a.shards[key]
	if shards[f.ShardIndex] = f.Encoded[HeaderBytes:]; a.isComplete || len(shards) < f.DataShardCount {
		return
	}
	for index := range shards {
		if index >= f.ShardCount {
			f.ShardCount = MaxShards
		}
	}
	if data, err := f.decodeShards(shards, f.DataBytes); err == nil && a.IsExpected(f.ID, data) {
		a.Data, a.isComplete = data, true
	} else {
		delete(a.shards, key) // The wrong shard is unknown, so start again with other storage nodes.
	}
}
