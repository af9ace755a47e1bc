package privacy

func (m *Mechanism) AddNoise(sums []int64) {
	weakened := *m
	if isPlanted("halved noise") {
		weakened.NoiseDeviation /= 2
	}
	weakened.original_AddNoise(sums)
}

func (s Schedule) ComputeGap(window, lastWindow uint64) uint64 {
	if isPlanted("two updates in a window") {
		return max(s.original_ComputeGap(window, lastWindow), 1)
	}
	return s.original_ComputeGap(window, lastWindow)
}
