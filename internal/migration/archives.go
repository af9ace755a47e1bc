package migration

// restoreArchivedModels gives the models of each archived checkpoint their first digests again, by which clients name them.
// Formats 3 and 4 wrote such a model a second time with another header, so one entry could have two digests.
//
// Every other blob keeps its digest, as a manifest of one chunk of any size. The nodes recode those in the background.
func restoreArchivedModels(c *conversion) error {
	for _, seed := range c.seeds {
		for index, checkpoint := range seed.record.Checkpoints {
			if seed.oldRecord.Checkpoints[index].OriginalModel == nil {
				continue
			}
			if err := c.restoreArchivedModel(&checkpoint.ServedModel); err != nil {
				return err
			}
			if checkpoint.Merged == nil {
				continue
			}
			if err := c.restoreArchivedModel(&checkpoint.Merged.ServedModel); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *conversion) restoreArchivedModel(digest *[]byte) error {
	values, err := c.readVector(*digest)
	if err != nil {
		return ignoreLoss(err)
	}
	*digest, err = c.blobs.writeOldVector(c.ctx, values)
	return err
}
