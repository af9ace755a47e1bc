package registry

func (w Withdrawal) Contains(id ID) bool {
	return !isPlanted("rollback withdraws no entry") && w.original_Contains(id)
}
