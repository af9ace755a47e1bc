package tensor

import (
	"slices"
	"unsafe"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

// These methods read the blocks in their stored order, in which the bytes of each packing are contiguous.

const (
	// prefetchBlockCount is the number of blocks by which a prefetch precedes its use.
	prefetchBlockCount = 8
	// batchLength is the number of integers that are decoded at a time. It holds the largest block, with its padding.
	batchLength = 2 * maxBlockLength
)

// blockBatch is a sequence of stored blocks of one packing and one length.
type blockBatch struct {
	*packing
	blockLength int
	data        []byte
	scales      []float32
	// indexes holds the index of each block, followed by at least prefetchBlockCount further elements.
	indexes []int32
	// integers holds the decoded blocks, at intervals of stride.
	integers []float32
	stride   int
}

// listBatches returns the nonzero blocks. The batches have indexes only if indexes is not nil.
func (v *Packed) listBatches(storage []blockBatch, indexes []int32) []blockBatch {
	for packingIndex, p := range packings {
		cursor, blockCount, lastIndex := v.starts[packingIndex], v.blockCounts[packingIndex], len(v.limits)-1
		addBatch := func(count, length int) {
			if count > 0 {
				storage = append(storage, blockBatch{
					packing: p, blockLength: length, data: v.data[cursor.byteIndex:][:count*p.countBytes(length)],
					scales: v.scales[cursor.scaleIndex:][:count], indexes: indexes[min(cursor.scaleIndex, len(indexes)):],
				})
				cursor = blockCursor{cursor.scaleIndex + count, cursor.byteIndex + count*p.countBytes(length)}
			}
		}
		shortCount := 0
		if blockCount > 0 && int(v.limits[lastIndex]) == p.limit && v.countValues(lastIndex) < v.blockLength {
			shortCount = 1
		}
		addBatch(blockCount-shortCount, v.blockLength)
		addBatch(shortCount, v.countValues(lastIndex))
	}
	return storage
}

// visitBatches calls visit for each batch, with its indexes, and with a buffer of batchLength as its integers.
func (v *Packed) visitBatches(visit func(batch *blockBatch)) {
	buffer := bufferpool.GetFloats(batchLength + paddedDigitCount + len(v.limits) + prefetchBlockCount)
	defer bufferpool.PutFloats(buffer)
	integers, indexBuffer := buffer[:batchLength+paddedDigitCount], buffer[batchLength+paddedDigitCount:]
	indexes := unsafe.Slice((*int32)(unsafe.Pointer(&indexBuffer[0])), len(indexBuffer))
	for packingIndex, p := range packings {
		if v.blockCounts[packingIndex] > 0 {
			listMatches(indexes[v.starts[packingIndex].scaleIndex:], v.limits, byte(p.limit))
		}
	}
	clear(indexes[len(v.scales):][:prefetchBlockCount])
	batches := v.listBatches(nil, indexes)
	for index := range batches {
		batches[index].integers = integers
		visit(&batches[index])
	}
}

// Measure returns the norms of the values. It decodes only the blocks that can raise the largest magnitude.
func (v *Packed) Measure() (norms Norms) {
	// An infinite scale times a zero would be reported as NaN.
	if !IsFinite(v.scales) {
		return Measure(v.scales)
	}
	var buffer [maxBlockLength + paddedDigitCount]float32
	var storage [len(packings) + 1]blockBatch
	var sumOfSquares float64
	for _, batch := range slices.Backward(v.listBatches(storage[:0], nil)) {
		byteCount, limit := batch.countBytes(batch.blockLength), float32(batch.limit)
		whole, last := &batch.squareSums[batch.digitCount], &batch.squareSums[batch.blockLength-(byteCount-1)*batch.digitCount]
		for position, scale := range batch.scales {
			data := batch.data[position*byteCount:][:byteCount]
			sum := sumTableEntries(whole, data[:byteCount-1]) + uint32(last[data[byteCount-1]])
			sumOfSquares += float64(scale) * float64(scale) * float64(sum)
			if max(scale, -scale)*limit > norms.MaxMagnitude {
				batch.decodeValues(buffer[:], data, scale)
				norms.MaxMagnitude = max(norms.MaxMagnitude, Measure(buffer[:batch.blockLength]).MaxMagnitude)
			}
		}
	}
	norms.SumOfSquares = float32(sumOfSquares)
	return norms
}

func sumTableEntries(table *[256]uint16, data []byte) (sum uint32) {
	for ; len(data) >= 8; data = data[8:] {
		sum += uint32(table[data[0]]) + uint32(table[data[1]]) + uint32(table[data[2]]) + uint32(table[data[3]]) +
			uint32(table[data[4]]) + uint32(table[data[5]]) + uint32(table[data[6]]) + uint32(table[data[7]])
	}
	for _, encoded := range data {
		sum += uint32(table[encoded])
	}
	return sum
}

// VisitValues calls visit for each nonzero block, with the index of its first value. values is valid only during the call.
func (v *Packed) VisitValues(visit func(offset int, values []float32)) {
	v.visitBatches(func(batch *blockBatch) { v.visitBatchValues(batch, visit) })
}

func (v *Packed) visitBatchValues(batch *blockBatch, visit func(offset int, values []float32)) {
	byteCount := batch.countBytes(batch.blockLength)
	for position, scale := range batch.scales {
		batch.decodeValues(batch.integers, batch.data[position*byteCount:][:byteCount], scale)
		visit(int(batch.indexes[position])*v.blockLength, batch.integers[:batch.blockLength])
	}
}

// AddRows is geometry.AddRows for the values of the tensor of geometry that starts at offset.
func (v *Packed) AddRows(geometry *Geometry, sum, squareSums []float32, coefficient float32, offset int) {
	rows := geometry.tensors[geometry.findTensor(offset)]
	v.visitBatches(func(batch *blockBatch) {
		if rows.rowLength%v.blockLength != 0 || batch.blockLength < v.blockLength {
			v.visitBatchValues(batch, func(begin int, values []float32) {
				geometry.AddRows(sum, squareSums, coefficient, offset+begin, values)
			})
			return
		}
		var squares [128]float32
		byteCount, blocksPerRow, part := batch.countBytes(batch.blockLength), int32(rows.rowLength/v.blockLength), *batch
		part.stride = byteCount * batch.digitCount
		for first, count := 0, 0; first < len(batch.scales); first += count {
			count = min(len(batch.scales)-first, batchLength/part.stride, len(squares))
			part.scales, part.indexes = batch.scales[first:][:count], batch.indexes[first:]
			batch.decodeValues(part.integers, batch.data[first*byteCount:][:count*byteCount], 1)
			addBlocks(sum[offset:][:v.length], squares[:count], &part, coefficient)
			for position, square := range squares[:count] {
				squareSums[rows.firstRow+int(part.indexes[position]/blocksPerRow)] += square
			}
		}
	})
}
