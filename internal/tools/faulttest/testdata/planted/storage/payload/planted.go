package payload

func (s *Store) Collect(throughStamp uint64, liveKeys ...Key) {
	if isPlanted("early collection") {
		throughStamp++
	}
	if isPlanted("held payloads are collected") {
		liveKeys = nil
	}
	s.original_Collect(throughStamp, liveKeys...)
}
