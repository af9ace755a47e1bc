package catalog

import (
	"context"
	"encoding/binary"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// pointDerivation is the little-endian derivation of an engine.Point between two blobs.
type pointDerivation struct {
	From, To blob.Digest
	Fraction float32
}

// DeriveServedModel lets each voter compute the served model of group, if that is a point of the trial of previous.
// Every voter holds both ends of a trial, so such a model need not be sent.
func (b *Batch) DeriveServedModel(ctx context.Context, previous, group *engine.Group) error {
	if group == nil {
		return nil
	}
	values, isNew := group.Head.Model.(engine.Values)
	if !isNew {
		return nil
	}
	point, err := previous.FindTrialPoint(ctx, values)
	if point == nil {
		return err
	}
	digest, err := b.AddVector(values)
	if err != nil {
		return err
	}
	if b.derivations == nil {
		b.derivations = map[blob.Digest][]byte{}
	}
	derivation := pointDerivation{blob.Digest(identifyVector(point.From)), blob.Digest(identifyVector(point.To)), point.Fraction}
	b.derivations[blob.Digest(digest)], err = binary.Append(nil, binary.LittleEndian, derivation)
	return err
}

// localVector is a vector that is read without asking a peer.
type localVector struct {
	blobs  *blob.Store
	digest blob.Digest
}

func (v localVector) ReadValues(context.Context) ([]float32, error) {
	data, err := v.blobs.GetLocal(v.digest)
	if err != nil {
		return nil, err
	}
	return decodeVector(data)
}

// DeriveBlob computes the blob of a derivation from DeriveServedModel.
func (s *Store) DeriveBlob(ctx context.Context, encoded []byte) ([]byte, error) {
	var derivation pointDerivation
	if _, err := binary.Decode(encoded, binary.LittleEndian, &derivation); err != nil {
		return nil, err
	}
	point := engine.Point{From: localVector{s.blobs, derivation.From}, To: localVector{s.blobs, derivation.To}, Fraction: derivation.Fraction}
	values, err := point.ReadValues(ctx)
	return encodeVector(vectorHeader, values), err
}
