-- The PromotionPhase of a fenced server. Each phase is stored as its result.
SELECT CASE
  WHEN decision IS NULL THEN 'FENCED'
  WHEN EXISTS (SELECT FROM tidemark.promotion_step WHERE phase = 'OPEN' AND on_failure = 'STOP' AND done) THEN 'OPEN'
  WHEN notes IS NOT NULL THEN 'PLANNED'
  WHEN undone IS NOT NULL THEN 'REWOUND'
  ELSE 'DECIDED' END
FROM tidemark.promotion
