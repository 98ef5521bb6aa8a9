package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HarmlessTextTest {
  @Test
  void aChangeMayNameOnlyWhatIsBuiltIn() {
    assertThat(
            List.of(
                "ALTER TABLE public.t ALTER \"a\" SET NOT NULL, ALTER \"b\" SET NOT NULL; ALTER TABLE public.t DROP CONSTRAINT _tm_given",
                "ALTER TABLE ONLY \"Odd \"\"One\".t ALTER id SET DEFAULT nextval('public.s'::regclass)",
                "ALTER TABLE public.t ADD CONSTRAINT \"c\" CHECK ((v > 0.5) AND (w <> 'a.b;'::text)) NOT VALID",
                "ALTER TABLE public.t ADD CONSTRAINT \"f\" FOREIGN KEY (a) REFERENCES other.u(id) NOT VALID",
                "ALTER TABLE public.t ATTACH PARTITION public.p FOR VALUES FROM ('2027-01-01') TO (MAXVALUE)",
                "CREATE TRIGGER a AFTER UPDATE ON public.t FOR EACH ROW EXECUTE FUNCTION audit.log('x')"))
        .allMatch(HarmlessText::changesTable);
    assertThat(
            List.of(
                "ALTER TABLE ONLY public.t ALTER v SET DEFAULT '{1}'::public.trap[]",
                "ALTER TABLE public.t ADD CONSTRAINT \"c\" CHECK (public.trap(v)) NOT VALID",
                "ALTER TABLE public.t ADD CONSTRAINT \"c\" CHECK ((v > 0))",
                "ALTER TABLE public.t ADD CONSTRAINT \"c NOT VALID; \" CHECK ((v > 0))",
                "ALTER TABLE public.t ALTER v SET NOT NULL; ANALYZE public.t",
                "CREATE INDEX i ON ONLY public.t USING btree (v)",
                "CREATE POLICY p ON public.t USING (\n'{1}'::\"public\".\"trap\"[] IS NULL)",
                "CREATE TRIGGER a AFTER UPDATE ON public.t WHEN ('{1}'::public.trap[] IS NULL) EXECUTE FUNCTION public.f()"))
        .noneMatch(HarmlessText::changesTable);
  }

  @Test
  void aViewOrRoutineMayHaveNoConstantOfAUsersType() {
    String view = "CREATE VIEW public.v AS  SELECT t.id,\n    %s AS x\n   FROM public.t";
    String function =
        """
        CREATE OR REPLACE FUNCTION public.f(a public.d[] DEFAULT %s)
         RETURNS integer
         LANGUAGE sql
        AS $function$SELECT public.g('{1}'::public.d[]);$function$
        """;

    assertThat(view.formatted("'a'::text")).matches(HarmlessText::createsView);
    assertThat(function.formatted("NULL")).matches(HarmlessText::createsRoutine);
    for (String value : List.of("'{1}'::public.d[]", "'{1}'::\"A b\".d[]", "public.g('1')")) {
      assertThat(HarmlessText.createsView(view.formatted(value))).isFalse();
      assertThat(HarmlessText.createsRoutine(function.formatted(value))).isFalse();
    }
  }
}
