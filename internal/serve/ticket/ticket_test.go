package ticket

import (
	"errors"
	"testing"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestVerify(t *testing.T) {
	t.Run("new model", func(t *testing.T) { checkVerification(t, 0) })
	t.Run("aged model", func(t *testing.T) { checkVerification(t, 5) })
}

func checkVerification(t *testing.T, modelAge uint64) {
	oldKey, newKey := []byte("old key"), []byte("new key")
	issued := Ticket{
		Base: engine.Base{Group: 7, Version: 9, Mass: 1.5}, TaskTimeMilliseconds: 11, IssueTimeUnixSeconds: 13, ModelAge: modelAge,
	}
	text, err := Keys{oldKey}.Sign(issued, "task", "client")
	require.NoError(t, err)
	if verified, err := (Keys{newKey, oldKey}).Verify(text, "task", "client"); err != nil || verified != issued {
		t.Errorf("after a key rotation, got %+v and %v, expected %+v", verified, err, issued)
	}
	expectInvalid := func(name string, keys Keys, text, taskID, clientID string) {
		t.Helper()
		if _, err := keys.Verify(text, taskID, clientID); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v, expected ErrInvalid", name, err)
		}
	}
	expectInvalid("removed key", Keys{newKey}, text, "task", "client")
	expectInvalid("other client", Keys{oldKey}, text, "task", "other")
	expectInvalid("other task", Keys{oldKey}, text, "taskc", "lient")
	for index := range len(text) {
		expectInvalid("truncated", Keys{oldKey}, text[:index], "task", "client")
		modified := []byte(text)
		modified[index] ^= 1
		expectInvalid("modified", Keys{oldKey}, string(modified), "task", "client")
	}
}

func TestKindsAreNotInterchangeable(t *testing.T) {
	keys, upload := Keys{[]byte("key")}, Ticket{Base: engine.Base{Group: 7, IsLagging: true, IsInitial: true, IsEvaluator: true}}
	evaluation := Evaluation{
		Request: check.Request{Group: 7, Trial: 9, RunnerUp: 2, IncludesHead: true, TaskTime: 1.5}, IssueTimeUnixSeconds: 13,
	}
	uploadText := require.Value(keys.Sign(upload, "task", "client"))
	evaluationText := require.Value(keys.SignEvaluation(evaluation, "task", "client"))
	if require.Value(keys.Verify(uploadText, "task", "client")) != upload ||
		require.Value(keys.VerifyEvaluation(evaluationText, "task", "client")) != evaluation {
		t.Error("a verified ticket differs from the signed one")
	}
	_, uploadErr := keys.Verify(evaluationText, "task", "client")
	_, evaluationErr := keys.VerifyEvaluation(uploadText, "task", "client")
	if !errors.Is(uploadErr, ErrInvalid) || !errors.Is(evaluationErr, ErrInvalid) {
		t.Errorf("exchanged tickets gave %v and %v, expected ErrInvalid", uploadErr, evaluationErr)
	}
}
