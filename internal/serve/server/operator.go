package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/serve/config"
)

const maxJSONBytes = 1 << 20

func (s *Server) readJSON(e *exchange, document any) error {
	return s.handleOperatorBody(e, maxJSONBytes, func(body []byte) error { return decodeJSON(body, document) })
}

// decodeJSON decodes body into document. An empty body leaves it unchanged; an unknown field is refused.
func decodeJSON(body []byte, document any) error {
	if len(body) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return api.NewProblem(api.CodeMalformedBody, "invalid JSON body: %v", err)
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return api.NewProblem(api.CodeMalformedBody, "invalid JSON body: data follows the object at offset %d", decoder.InputOffset())
	}
	return nil
}

func (s *Server) createTask(e *exchange) error {
	var options []api.CreateOption
	if hasAudit, err := e.parseQueryBoolean(string(api.WithAudit)); err != nil {
		return err
	} else if hasAudit {
		options = append(options, api.WithAudit)
	}
	return s.handleOperatorBody(e, task.MaxTaskBytes, func(body []byte) (err error) {
		var created api.Task
		var isNew bool
		if query := e.request.URL.Query(); query.Has(api.PredecessorParameter) {
			created, isNew, err = s.tasks.CreateSuccessor(e.ctx, e.taskName, query.Get(api.PredecessorParameter), body, options...)
		} else {
			created, isNew, err = s.tasks.CreateTask(e.ctx, e.taskName, body, options...)
		}
		if err == nil && isNew {
			return e.writeDocument(http.StatusCreated, "application/json", created)
		}
		return e.writeResult(created, err)
	})
}

// parseQueryBoolean returns false for an absent parameter.
func (e *exchange) parseQueryBoolean(name string) (bool, error) {
	value := e.request.URL.Query().Get(name)
	if value != "" && value != "true" && value != "false" {
		return false, api.NewProblem(api.CodeInvalidRequest, "%s is %q, expected true or false", name, value)
	}
	return value == "true", nil
}

func (s *Server) listTasks(e *exchange) error { return e.writeResult(s.tasks.ListTasks(e.ctx)) }

func (s *Server) deleteTask(e *exchange) error {
	return e.writeNoContent(s.tasks.DeleteTask(e.ctx, e.request.PathValue("name")))
}

func (s *Server) getStatus(e *exchange) error {
	status := e.coordinator.GetStatus()
	if probesMembers, err := e.parseQueryBoolean(api.ProbeMembersParameter); err != nil {
		return err
	} else if probesMembers {
		s.tasks.ProbeMembers(e.ctx, status.Members)
	}
	return e.writeResult(status, nil)
}

func (s *Server) listGroups(e *exchange) error { return e.writeResult(e.coordinator.ListGroups(e.ctx)) }

func (s *Server) searchGroups(e *exchange) error {
	return e.writeResult(e.coordinator.SearchGroups(e.ctx, e.request.URL.Query().Get("text")))
}

func (s *Server) getGroupHistory(e *exchange) error {
	group, err := e.parsePathInteger("id")
	if err != nil {
		return err
	}
	return e.writeResult(e.coordinator.GetGroupHistory(e.ctx, group))
}

func (s *Server) recordPublication(e *exchange) error {
	group, err := e.parsePathInteger("id")
	if err != nil {
		return err
	}
	var head api.Head
	if err := s.readJSON(e, &head); err != nil {
		return err
	}
	return e.writeNoContent(e.coordinator.RecordPublication(e.ctx, group, head))
}

func (s *Server) listEvents(e *exchange) (err error) {
	parseParameter := func(name string, minimum uint64) (value uint64) {
		if text := e.request.URL.Query().Get(name); text != "" && err == nil {
			value, err = parseInteger(name, text, minimum)
		}
		return value
	}
	query := api.EventQuery{After: parseParameter("after", 0), Group: parseParameter("group", 1), Limit: parseParameter("limit", 1)}
	if err != nil {
		return err
	}
	return e.writeResult(e.coordinator.ListEvents(e.ctx, query))
}

func (s *Server) getSettings(e *exchange) error {
	return e.writeResult(e.coordinator.GetSettings(e.ctx))
}

func (s *Server) runOperation(e *exchange) error {
	var operation api.Operation
	if err := s.readJSON(e, &operation); err != nil {
		return err
	}
	return e.writeResult(e.coordinator.Operate(e.ctx, operation))
}

func (s *Server) flushUpdates(e *exchange) error {
	var request api.FlushRequest
	if err := s.readJSON(e, &request); err != nil {
		return err
	}
	return e.writeResult(e.coordinator.Flush(e.ctx, request))
}

// readMember decodes a member, and checks its address before it can enter the replicated membership.
func (s *Server) readMember(e *exchange) (member api.Member, err error) {
	if err := s.readJSON(e, &member); err != nil {
		return member, err
	}
	if err := config.ValidateAddress(member.PeerAddress, s.options.TLS != nil); err != nil {
		return member, api.NewProblem(api.CodeInvalidRequest, "peer_address: %v", err)
	}
	return member, nil
}

func (s *Server) addMember(e *exchange) error {
	member, err := s.readMember(e)
	if err != nil {
		return err
	}
	if member.NodeID == 0 {
		return api.NewProblem(api.CodeInvalidRequest, "node_id must be positive")
	}
	return e.writeNoContent(e.coordinator.AddMember(e.ctx, member))
}

func (s *Server) replaceMember(e *exchange) error {
	nodeID, err := e.parsePathInteger("id")
	if err != nil {
		return err
	}
	member, err := s.readMember(e)
	if err != nil {
		return err
	}
	if member.NodeID = cmp.Or(member.NodeID, nodeID); member.NodeID != nodeID {
		return api.NewProblem(api.CodeInvalidRequest, "node_id is %d in the body but %d in the path", member.NodeID, nodeID)
	}
	return e.writeNoContent(e.coordinator.ReplaceMember(e.ctx, member))
}

func (s *Server) removeMember(e *exchange) error {
	nodeID, err := e.parsePathInteger("id")
	if err != nil {
		return err
	}
	isLost, err := e.parseQueryBoolean(api.LostParameter)
	if err != nil {
		return err
	}
	if isLost {
		return e.writeNoContent(e.coordinator.RemoveLostMember(e.ctx, nodeID))
	}
	return e.writeNoContent(e.coordinator.RemoveMember(e.ctx, nodeID))
}

func (s *Server) getClientStatus(e *exchange) error {
	return e.writeResult(e.coordinator.GetClientStatus(e.ctx, e.clientID))
}

func (s *Server) setClientBlocked(e *exchange) error {
	return e.writeNoContent(s.tasks.SetClientBlocked(e.ctx, e.clientID, e.request.Method == http.MethodPut))
}

func (s *Server) eraseClient(e *exchange) error {
	return e.writeNoContent(s.tasks.EraseClient(e.ctx, e.clientID))
}

// checkHealth succeeds without a quorum: restarting or unlisting such a node would hide its Retry-After.
func (s *Server) checkHealth(e *exchange) error {
	return e.writeBytes(http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
}

func (s *Server) checkReady(e *exchange) error {
	if err := s.tasks.CheckReady(); err != nil {
		return err
	}
	return s.checkHealth(e)
}
