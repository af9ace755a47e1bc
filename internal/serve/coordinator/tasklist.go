package coordinator

import (
	"context"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// The methods of this file are called on the coordinator of the default task.

// ReadTaskList returns a linearizable list of the named tasks.
func (c *Coordinator) ReadTaskList(ctx context.Context) (*ledgerpb.TaskList, error) {
	if err := c.checkQuorum(); err != nil {
		return nil, err
	}
	ctx, cancel := c.boundRequest(ctx, 0)
	defer cancel()
	return c.Ledger.ReadTaskList(ctx)
}

// AddTask adds a named task without a model, unless the name exists.
func (c *Coordinator) AddTask(ctx context.Context, name string) (_ *ledgerpb.NamedTask, isAdded bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	var rejection error
	for added := (&ledgerpb.NamedTask{Name: name}); ; {
		list, err := c.ReadTaskList(ctx)
		if existing := ledger.FindTask(list, name); existing != nil || err != nil {
			return existing, existing.GetNumber() == added.Number, err
		}
		// If another task has taken the number, the next one is tried.
		if rejection != nil && list.LastNumber < added.Number {
			return nil, false, api.NewProblem(api.CodeOperationRejected, "%v", rejection)
		}
		added.Number = list.LastNumber + 1
		_, rejection = c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_AddTask{AddTask: added}})
		if !errors.Is(rejection, ledger.ErrRejected) {
			return added, true, rejection
		}
	}
}

// DeleteTask removes a named task from the ledger.
func (c *Coordinator) DeleteTask(ctx context.Context, deletion *ledgerpb.DeleteTask) error {
	ctx, cancel := context.WithTimeout(ctx, c.getRequestTimeout())
	defer cancel()
	_, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_DeleteTask{DeleteTask: deletion}})
	return err
}
