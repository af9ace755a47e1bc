package task

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Update is a validated upload. It aliases the body, which must not change while it is in use.
type Update struct {
	// Signature comes from bufferpool.
	Signature []float32
	// DeltaNorm is the Euclidean norm of the delta, without the running statistics.
	DeltaNorm float32
	// ServedLoss and LocalLoss are nil unless the client reported them.
	ServedLoss, LocalLoss *float32
	// IsPacked is set if any tensor is in packed form.
	IsPacked bool

	// deltas is parallel to tensors.
	deltas  []deltaView
	tensors []trainableTensor
}

// deltaView is a tensor.Floats or a *tensor.Packed.
type deltaView interface {
	Len() int
	Measure() tensor.Norms
	VisitValues(visit func(offset int, values []float32))
	AddTo(sum []float32, coefficient float32)
	AddToSketch(sketch []float32, terms []tensor.SketchTerm)
}

// VisitValues calls visit for decoded runs of the delta, outside which it is zero. It leaves out the running statistics.
func (u *Update) VisitValues(visit func(offset int, values []float32)) {
	for index, target := range u.tensors {
		if !target.isStatistic {
			u.deltas[index].VisitValues(func(offset int, values []float32) { visit(target.begin+offset, values) })
		}
	}
}

// AddRows is geometry.AddRows for each run of VisitValues. geometry must be that of the task.
func (u *Update) AddRows(geometry *tensor.Geometry, sum, squareSums []float32, coefficient float32) {
	for index, target := range u.tensors {
		switch packed, isPacked := u.deltas[index].(*tensor.Packed); {
		case target.isStatistic:
		case isPacked:
			packed.AddRows(geometry, sum, squareSums, coefficient, target.begin)
		default:
			u.deltas[index].VisitValues(func(offset int, values []float32) {
				geometry.AddRows(sum, squareSums, coefficient, target.begin+offset, values)
			})
		}
	}
}

// AddTo adds coefficient times the values of VisitValues to sum, which must have ParameterCount elements.
func (u *Update) AddTo(sum []float32, coefficient float32) {
	u.VisitValues(func(offset int, values []float32) { tensor.Axpy(coefficient, values, sum[offset:][:len(values)]) })
}

// AddStatisticsTo adds the deltas of the running statistics to sum, consecutively.
func (u *Update) AddStatisticsTo(sum []float32) {
	for index, delta := range u.deltas {
		if u.tensors[index].isStatistic {
			delta.AddTo(sum[:delta.Len()], 1)
			sum = sum[delta.Len():]
		}
	}
}

// ParseSignature validates a non-empty check-in body and returns a copy of its signature, from bufferpool.
func (t *Task) ParseSignature(checkInBody []byte) ([]float32, error) {
	file, err := parseFile(checkInBody, t.MaxCheckInBytes)
	if err != nil {
		return nil, err
	}
	signature, err := t.decodeSignature(file)
	if err != nil {
		return nil, err
	}
	if err := refuseUnknownTensors(file, func(string) bool { return false }); err != nil {
		return nil, err
	}
	return signature, nil
}

// ParseUpdate validates every byte of an upload body, so that applying the update cannot fail.
func (t *Task) ParseUpdate(body []byte) (*Update, error) {
	update, err := t.ParseAcceptedUpdate(body)
	if err != nil {
		return nil, err
	}
	var total tensor.Norms
	for i, trainable := range t.trainable {
		norms := update.deltas[i].Measure()
		if err := ValidateNorms(trainable.name, norms, trainable.isStatistic); err != nil {
			return nil, err
		}
		if !trainable.isStatistic {
			total = total.Combine(norms)
		}
	}
	update.DeltaNorm = float32(math.Sqrt(float64(total.SumOfSquares)))
	return update, nil
}

// ParseAcceptedUpdate is for a body that ParseUpdate has accepted. It does not read the delta's values, so DeltaNorm is 0.
func (t *Task) ParseAcceptedUpdate(body []byte) (*Update, error) {
	file, err := parseFile(body, t.MaxUpdateBytes)
	if err != nil {
		return nil, err
	}
	update := &Update{deltas: make([]deltaView, len(t.trainable)), tensors: t.trainable}
	for i, trainable := range t.trainable {
		if file.HasPacked(trainable.name) {
			update.IsPacked = true
			update.deltas[i], err = file.GetPacked(trainable.name, trainable.end-trainable.begin)
		} else {
			update.deltas[i], err = file.GetFloats(trainable.name, trainable.shape)
		}
		if err != nil {
			return nil, err
		}
		if masks := t.getMasks()[i]; len(masks) > 0 {
			update.deltas[i] = maskedDelta{update.deltas[i], masks}
		}
	}
	if update.Signature, err = t.decodeSignature(file); err != nil {
		return nil, err
	}
	if err := refuseUnknownTensors(file, t.isTrainable); err != nil {
		return nil, err
	}
	if update.ServedLoss, err = parseLoss(file.Metadata, api.MetadataServedLoss); err != nil {
		return nil, err
	}
	if update.LocalLoss, err = parseLoss(file.Metadata, api.MetadataLocalLoss); err != nil {
		return nil, err
	}
	return update, nil
}

// ValidateNorms refuses the tensor name if its norms show a NaN, an infinity or a huge value.
func ValidateNorms(name string, norms tensor.Norms, isStatistic bool) error {
	limit := MaxAbsoluteValue
	if isStatistic {
		limit = MaxStatisticValue
	}
	switch magnitude := float64(norms.MaxMagnitude); {
	case math.IsNaN(magnitude):
		return api.NewProblem(api.CodeNaNValue, "tensor %q contains NaN", name)
	case math.IsInf(magnitude, 0):
		return api.NewProblem(api.CodeInfiniteValue, "tensor %q contains an infinite value", name)
	case magnitude > limit:
		return api.NewProblem(api.CodeValueTooLarge, "tensor %q contains a value of magnitude %g, the limit is %g",
			name, norms.MaxMagnitude, limit)
	}
	return nil
}

func (t *Task) isTrainable(name string) bool {
	schema := t.findSchema(name)
	return schema != nil && schema.Trainable
}

func (t *Task) decodeSignature(file *tensor.File) ([]float32, error) {
	view, err := file.GetFloats(api.SignatureTensor, []int{t.SignatureSize})
	if err != nil {
		return nil, err
	}
	signature := bufferpool.GetFloats(view.Len())
	view.DecodeRange(signature, 0)
	return signature, ValidateNorms(api.SignatureTensor, tensor.Measure(signature), false)
}

// refuseUnknownTensors allows the signature, and the names that isExpected accepts in one form each.
func refuseUnknownTensors(file *tensor.File, isExpected func(name string) bool) error {
	for _, candidate := range file.Tensors {
		prefix, name := splitPartName(candidate.Name)
		isPacked := isExpected(name) && file.HasPacked(name)
		switch {
		case isPacked && prefix == "":
			return api.NewProblem(api.CodeUnknownTensor, "tensor %q is also present in packed form", name)
		case isPacked:
		case prefix != "":
			if scaled, _ := file.FindTensor(name); prefix != api.ScalePrefix || scaled.DType != tensor.I8 {
				return api.NewProblem(api.CodeUnknownTensor, "tensor %.200q belongs to neither an I8 tensor nor a packed delta", candidate.Name)
			}
		case name != api.SignatureTensor && !isExpected(name):
			return api.NewProblem(api.CodeUnknownTensor,
				"tensor %.200q is not expected: a check-in holds the signature, and an update adds the trainable tensors", name)
		}
	}
	return nil
}

// splitPartName separates the prefix of a part of an I8 or packed tensor from that tensor's name.
func splitPartName(partName string) (prefix, name string) {
	for _, prefix := range []string{api.ScalePrefix, api.PackedPrefix, api.LimitsPrefix} {
		if name, found := strings.CutPrefix(partName, prefix); found {
			return prefix, name
		}
	}
	return "", partName
}

// parseLoss returns nil for a loss that is absent, NaN or out of range: it is only a statistic, and the delta is valid without it.
func parseLoss(metadata map[string]string, key string) (*float32, error) {
	text, found := metadata[key]
	if !found {
		return nil, nil
	}
	loss, err := strconv.ParseFloat(text, 32)
	if errors.Is(err, strconv.ErrSyntax) {
		return nil, api.NewProblem(api.CodeInvalidMetadata, "metadata key %q is %.40q, expected a number", key, text)
	}
	if math.IsNaN(loss) || math.Abs(loss) > MaxAbsoluteValue {
		return nil, nil
	}
	return new(float32(loss)), nil
}

func parseFile(body []byte, maxBytes int64) (*tensor.File, error) {
	if int64(len(body)) > maxBytes {
		return nil, api.NewProblem(api.CodeBodyTooLarge, "the body has %d bytes, the limit is %d", len(body), maxBytes)
	}
	file, err := tensor.Parse(body)
	if errors.Is(err, tensor.ErrTruncated) {
		return nil, api.NewProblem(api.CodeTruncatedBody, "%v", err)
	}
	if err != nil {
		return nil, api.NewProblem(api.CodeMalformedBody, "%.500v", err)
	}
	return file, nil
}
