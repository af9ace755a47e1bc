package migration

// deleteWorkingModels ends the audit, which no task of an earlier format chose. Two working models reveal single updates.
// Each update is also in its group's candidate or buffer.
func deleteWorkingModels(c *conversion) error {
	for _, seed := range c.seeds {
		seed.record.WorkingModel = nil
	}
	return nil
}
