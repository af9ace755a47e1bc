// Package ticket signs what a check-in served and asked for, so that no node keeps state until the client answers.
//
// A ticket is the unpadded base64url form of these little-endian fields:
//
//	upload      kind (1) | group (8) | version (8) | absorbed mass (8) | task time (8) | issue time (8) | tag (16)
//	aged upload kind (1) | the fields of an upload ticket (40) | model age (8) | tag (16)
//	evaluation  kind (1) | group (8) | trial (8) | runner-up (8) | flags (2) | task time (8) | issue time (8) | tag (16)
//	invitation  kind (1) | issue time (8) | tag (16)
//	metrics     kind (1) | group (8) | settings version (8) | issue time (8) | tag (16)
//
// The tag is a truncated HMAC-SHA-256 of the fields, the task ID and the client ID.
package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
)

// The first byte of a signed message is its kind. That of an upload ticket also holds three flags.
const (
	uploadKind, evaluationKind, drawKind        = 1, 2, 3
	agedUploadKind, invitationKind, metricsKind = 4, 5, 6
	laggingFlag, evaluatorFlag, initialFlag     = 1 << 7, 1 << 6, 1 << 5
	tagLength                                   = 16
)

// ErrInvalid means that no key signed the ticket for this task and client.
var ErrInvalid = errors.New("the ticket was not issued to this client for this task")

// Ticket names the model that a client trains from.
type Ticket struct {
	engine.Base
	TaskTimeMilliseconds uint64
	IssueTimeUnixSeconds int64
	// ModelAge is the number of versions before Version that had the same model.
	ModelAge uint64
}

type uploadFields struct {
	Group, Version       uint64
	Mass                 float64
	TaskTimeMilliseconds uint64
	IssueTimeUnixSeconds int64
}

type agedUploadFields struct {
	Upload   uploadFields
	ModelAge uint64
}

// Evaluation names the models that a client was asked to evaluate.
type Evaluation struct {
	check.Request
	IssueTimeUnixSeconds int64
}

// Keys are the cluster's ticket keys. The first signs, and all verify.
type Keys [][]byte

func computeTag(key, message []byte, taskID, clientID string) []byte {
	mac := hmac.New(sha256.New, key)
	// The kind fixes the length of message and a task ID has no zero byte, so the input is unambiguous.
	mac.Write(slices.Concat(message, []byte(taskID), []byte{0}, []byte(clientID)))
	return mac.Sum(nil)[:tagLength]
}

// Sign returns the text of ticket.
func (k Keys) Sign(ticket Ticket, taskID, clientID string) (string, error) {
	var flags byte
	if ticket.IsLagging {
		flags |= laggingFlag
	}
	if ticket.IsInitial {
		flags |= initialFlag
	}
	if ticket.IsEvaluator {
		flags |= evaluatorFlag
	}
	fields := uploadFields{ticket.Group, ticket.Version, ticket.Mass, ticket.TaskTimeMilliseconds, ticket.IssueTimeUnixSeconds}
	if ticket.ModelAge == 0 {
		return k.signFields(uploadKind|flags, fields, taskID, clientID)
	}
	return k.signFields(agedUploadKind|flags, agedUploadFields{fields, ticket.ModelAge}, taskID, clientID)
}

// Verify returns the ticket that text holds, or ErrInvalid.
func (k Keys) Verify(text, taskID, clientID string) (Ticket, error) {
	var aged agedUploadFields
	fields := &aged.Upload
	header, err := k.verifyFields(text, uploadKind, fields, taskID, clientID)
	if err != nil {
		header, err = k.verifyFields(text, agedUploadKind, &aged, taskID, clientID)
	}
	base := engine.Base{
		Group: fields.Group, Version: fields.Version, Mass: fields.Mass,
		IsLagging: header&laggingFlag != 0, IsInitial: header&initialFlag != 0, IsEvaluator: header&evaluatorFlag != 0,
	}
	return Ticket{base, fields.TaskTimeMilliseconds, fields.IssueTimeUnixSeconds, aged.ModelAge}, err
}

// SignEvaluation returns the text of evaluation.
func (k Keys) SignEvaluation(evaluation Evaluation, taskID, clientID string) (string, error) {
	return k.signFields(evaluationKind, evaluation, taskID, clientID)
}

// VerifyEvaluation returns the evaluation that text holds, or ErrInvalid.
func (k Keys) VerifyEvaluation(text, taskID, clientID string) (evaluation Evaluation, err error) {
	_, err = k.verifyFields(text, evaluationKind, &evaluation, taskID, clientID)
	return evaluation, err
}

// SignInvitation returns the text of an invitation to send a signature.
func (k Keys) SignInvitation(issueTimeUnixSeconds int64, taskID, clientID string) (string, error) {
	return k.signFields(invitationKind, issueTimeUnixSeconds, taskID, clientID)
}

// VerifyInvitation returns the issue time that text holds, or ErrInvalid.
func (k Keys) VerifyInvitation(text, taskID, clientID string) (issueTimeUnixSeconds int64, err error) {
	_, err = k.verifyFields(text, invitationKind, &issueTimeUnixSeconds, taskID, clientID)
	return issueTimeUnixSeconds, err
}

// Metrics names the group for which a client was asked to report its metrics, and the settings of that check-in.
type Metrics struct {
	Group, SettingsVersion uint64
	IssueTimeUnixSeconds   int64
}

// SignMetrics returns the text of metrics.
func (k Keys) SignMetrics(metrics Metrics, taskID, clientID string) (string, error) {
	return k.signFields(metricsKind, metrics, taskID, clientID)
}

// VerifyMetrics returns the request that text holds, or ErrInvalid.
func (k Keys) VerifyMetrics(text, taskID, clientID string) (metrics Metrics, err error) {
	_, err = k.verifyFields(text, metricsKind, &metrics, taskID, clientID)
	return metrics, err
}

// ComputeDraw returns a number in [0, 1) that is equal on every node, and that the client cannot predict.
func (k Keys) ComputeDraw(sequence uint64, taskID, clientID string) float64 {
	tag := computeTag(k[0], binary.LittleEndian.AppendUint64([]byte{drawKind}, sequence), taskID, clientID)
	return float64(binary.LittleEndian.Uint32(tag)) / (1 << 32)
}

func (k Keys) signFields(header byte, fields any, taskID, clientID string) (string, error) {
	message, err := binary.Append([]byte{header}, binary.LittleEndian, fields)
	if err != nil {
		return "", err
	}
	return base64.RawURLEncoding.EncodeToString(append(message, computeTag(k[0], message, taskID, clientID)...)), nil
}

// verifyFields decodes a ticket of that kind into fields, and returns its first byte.
func (k Keys) verifyFields(text string, kind byte, fields any, taskID, clientID string) (header byte, _ error) {
	messageLength := 1 + binary.Size(fields)
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(data) != messageLength+tagLength || data[0]&^(laggingFlag|evaluatorFlag|initialFlag) != kind {
		return 0, ErrInvalid
	}
	message, tag := data[:messageLength], data[messageLength:]
	if !slices.ContainsFunc(k, func(key []byte) bool { return hmac.Equal(tag, computeTag(key, message, taskID, clientID)) }) {
		return 0, ErrInvalid
	}
	_, err = binary.Decode(message[1:], binary.LittleEndian, fields)
	return message[0], err
}
