package aggregator

// limbs stores exact integers in a float32 vector, so that nodes add, send and store them like any other.
// Integer i is values[2*i] << lowBitCount + values[2*i+1]. A float32 holds every integer up to 2^24.
type limbs struct {
	values      []float32
	lowBitCount uint
}

const (
	// An epoch has at most 2^18 updates with elements up to 2^20, so its high limbs stay near 2^23.
	// The low limbs of up to 2^9 partial sums, one for each node, add up without a carry.
	epochLowBitCount = 15
	// A window's sum is exact for 2^28 updates.
	windowLowBitCount = 24
)

func (l limbs) countIntegers() int { return len(l.values) / 2 }

func (l limbs) getInteger(index int) int64 {
	return int64(l.values[2*index])<<l.lowBitCount + int64(l.values[2*index+1])
}

func (l limbs) addInteger(index int, term int64) {
	pair, shift := (*[2]float32)(l.values[2*index:]), l.lowBitCount%64
	low := int64(pair[1]) + term
	pair[0], pair[1] = pair[0]+float32(low>>shift), float32(low&(1<<shift-1))
}

// addToWindowSum adds terms to the window's sum with that name.
func (s Sums) addToWindowSum(name string, terms limbs) {
	sum := limbs{s.AllocateVector(name, len(terms.values)), windowLowBitCount}
	for index := range terms.countIntegers() {
		sum.addInteger(index, terms.getInteger(index))
	}
}
