package payload

func (s *Store) Collect(throughStamp uint64, liveKeys ...Key) {
	if isPlanted("early collection") {
		throughStamp++
	}
	s.original_Collect(throughStamp, liveKeys...)
}
