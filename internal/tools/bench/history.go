package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
)

// History is what the phones of an aged task hold. Age returns it, and every shard of a run reads it.
type History struct {
	TaskID      string             `json:"task_id"`
	Seed        uint64             `json:"seed"`
	Communities []CommunityHistory `json:"communities"`
}

// CommunityHistory belongs to one hidden group.
type CommunityHistory struct {
	// BaseNames holds the base of the group's packed bodies, by its age in hours of task time.
	BaseNames map[int]string `json:"base_names"`
	// Tickets are those of clients that checked in during the last hours, and have not uploaded.
	Tickets []HeldTicket `json:"tickets"`
}

// HeldTicket is the ticket of the client that newAgingPhone returns for ClientNumber.
type HeldTicket struct {
	ClientNumber uint64 `json:"client_number"`
	Ticket       string `json:"ticket"`
}

// A returning phone's base has one of these ages in hours, each of which is in roundAges.
var dayAges, weekAges = []int{12, 24, 30, 48}, []int{96, 168}

const weekOldShare = 0.1

// newAgingPhone returns a client that is none of Config.ClientCount.
func newAgingPhone(number uint64, community int) phone {
	return phone{"bench-aging-" + strconv.FormatUint(number, 10), maxClientCount + number, community}
}

func (h *History) verifyTask(taskID string, config Config) error {
	if h.TaskID != taskID || h.Seed != config.Seed || len(h.Communities) < config.GroupCount {
		return fmt.Errorf("the history has task %.16q, seed %d and %d groups, but the run has task %.16q, seed %d and %d groups",
			h.TaskID, h.Seed, len(h.Communities), taskID, config.Seed, config.GroupCount)
	}
	if config.PrivacyWindowSeconds > 0 {
		return errors.New("a private task has no history")
	}
	return nil
}

func (h *History) drawBaseName(community int) string {
	ages := dayAges
	if rand.Float64() < weekOldShare {
		ages = weekAges
	}
	return h.Communities[community].BaseNames[ages[rand.N(len(ages))]]
}

// drawTicket returns one of the tickets of community that belong to the shard.
func (h *History) drawTicket(community, shardIndex, shardCount int) (_ HeldTicket, found bool) {
	tickets := h.Communities[community].Tickets
	ownCount := (len(tickets) - shardIndex + shardCount - 1) / shardCount
	if ownCount == 0 {
		return HeldTicket{}, false
	}
	return tickets[rand.N(ownCount)*shardCount+shardIndex], true
}
