package payload

func (s *Store) Collect(throughStamp uint64) {
	if isPlanted("early collection") {
		throughStamp++
	}
	s.original_Collect(throughStamp)
}
